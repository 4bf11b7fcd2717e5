package workload

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/history"
)

// The tables that SQLClients.Group needs in the cluster's configuration, beside the default one.
var (
	ColocatedTables = []config.ColocatedTable{
		{Table: "accounts", ShardKey: "id"}, {Table: "items"}, {Table: "labels"}, {Table: "events"},
	}
	ReferenceTables = []string{"carriers"}
)

//go:embed group.sql
var groupScript string

const (
	// A shipment has 1 + shipment_id % maxItemCount items.
	maxItemCount = 3
	// The events of one shipment in toastInterval have a payload that is stored out of line.
	toastInterval = 16
	// carrierInterval is the pause between two writes of the reference table.
	carrierInterval = 100 * time.Millisecond
)

// groupWriter extends each write of a shipment to a transaction over all co-located tables. It gives every child the
// shipment's updated_at, which identifies the write, and adds one event. A shipment's children thus follow from its own
// row: the history judges that row, and groupChecker only has to compare the tables within one snapshot.
type groupWriter struct {
	proxy     *sqlSide
	anomalies *history.Anomalies
	// newestCarrierID is the last carrier whose insert was acknowledged. From then on every write side must have it (R24).
	newestCarrierID atomic.Int64
}

// expandGroupSQL replaces {schema} and {max_item_count}.
func expandGroupSQL(text, schemaName string) string {
	return strings.NewReplacer("{schema}", pgx.Identifier{schemaName}.Sanitize(),
		"{max_item_count}", fmt.Sprint(maxItemCount)).Replace(text)
}

// CreateGroup creates and fills the other tables, after the preload of every partition. Without a group it does nothing.
func (g *Generator) CreateGroup(ctx context.Context) error {
	if !g.spec.HasGroup() {
		return nil
	}
	source := g.sql.sides[0]
	script := strings.ReplaceAll(expandGroupSQL(groupScript, source.schema), "{account_count}", fmt.Sprint(g.spec.Accounts.Count))
	if _, err := source.pool.Exec(ctx, script); err != nil {
		return fmt.Errorf("create the tables of sql_clients.group: %w", err)
	}
	return nil
}

// writeCarrier inserts the next carrier, and updates the first. After an error, the next call repeats the insert.
func (w *groupWriter) writeCarrier(ctx context.Context) error {
	id := w.newestCarrierID.Load() + 1
	const statements = `INSERT INTO {schema}.carriers (id) VALUES (%d) ON CONFLICT DO NOTHING;
		UPDATE {schema}.carriers SET revision = %[1]d WHERE id = 0`
	if _, err := w.proxy.pool.Exec(ctx, expandGroupSQL(fmt.Sprintf(statements, id), w.proxy.schema)); err != nil {
		return err
	}
	w.newestCarrierID.Store(id)
	return nil
}

// shipmentTransaction is the rest of a transaction that has changed a shipment, and so holds its lock.
// After an error, its methods do nothing.
type shipmentTransaction struct {
	*groupWriter
	tx                    pgx.Tx
	shipmentID, accountID int64
	updatedAt             time.Time
	err                   error
}

const whereShipment = " WHERE shipment_id = $1 AND account_id = $2"

// writeChildren continues tx after a statement of the given kind has changed the shipment.
func (t *shipmentTransaction) writeChildren(ctx context.Context, kind history.Kind) error {
	switch kind {
	case history.Delete:
		t.addToAccount(ctx, -1)
	case history.Patch:
		t.updateChildren(ctx)
	case history.Insert:
		t.insertChildren(ctx)
		t.addToAccount(ctx, 1)
	default:
		// A put does not say whether the shipment existed. If its items were lost, the account's count shows that.
		itemCount := t.execute(ctx, "DELETE FROM {schema}.items"+whereShipment, t.shipmentID, t.accountID)
		t.execute(ctx, "DELETE FROM {schema}.events"+whereShipment, t.shipmentID, t.accountID)
		t.insertChildren(ctx)
		if itemCount == 0 {
			t.addToAccount(ctx, 1)
		} else {
			t.requireRowCount("items", itemCount, t.countItems())
		}
	}
	const foreignKeyViolation = "23503"
	if refusal, isServerError := errors.AsType[*pgconn.PgError](t.err); isServerError && refusal.Code == foreignKeyViolation {
		t.anomalies.Add(history.Orphan, "the write side of shipment %d/%d lacks a parent: %s", t.shipmentID, t.accountID, refusal.Detail)
	}
	return t.err
}

func (t *shipmentTransaction) countItems() int64 { return 1 + t.shipmentID%maxItemCount }

func (t *shipmentTransaction) insertChildren(ctx context.Context) {
	for range t.countItems() {
		for _, itemID := range t.queryIDs(ctx, `INSERT INTO {schema}.items (shipment_id, account_id, updated_at)
			VALUES ($1, $2, $3) RETURNING id`) {
			t.execute(ctx, "INSERT INTO {schema}.labels (item_id, account_id, updated_at) VALUES ($1, $2, $3)",
				itemID, t.accountID, t.updatedAt)
		}
	}
	t.insertEvent(ctx)
}

func (t *shipmentTransaction) updateChildren(ctx context.Context) {
	itemIDs := t.queryIDs(ctx,
		"UPDATE {schema}.items SET updated_at = $3, write_count = write_count + 1"+whereShipment+" RETURNING id")
	t.requireRowCount("items", int64(len(itemIDs)), t.countItems())
	for _, itemID := range itemIDs {
		// As an ORM does, this statement names no shard key.
		labelCount := t.execute(ctx, "UPDATE {schema}.labels SET updated_at = $2 WHERE item_id = $1", itemID, t.updatedAt)
		t.requireRowCount("labels", labelCount, 1)
	}
	// The row moves to another partition.
	eventCount := t.execute(ctx, "UPDATE {schema}.events SET is_latest = false"+whereShipment+" AND is_latest",
		t.shipmentID, t.accountID)
	t.requireRowCount("events", eventCount, 1)
	t.insertEvent(ctx)
}

func (t *shipmentTransaction) insertEvent(ctx context.Context) {
	payload := t.updatedAt.String()
	if t.shipmentID%toastInterval == 0 {
		payload = strings.Repeat(payload, 100)
	}
	t.execute(ctx, `INSERT INTO {schema}.events (shipment_id, account_id, updated_at, carrier_id, payload)
		VALUES ($1, $2, $3, $4, $5)`, t.shipmentID, t.accountID, t.updatedAt, t.newestCarrierID.Load(), payload)
}

// addToAccount is the last statement, so that a busy account's row is locked only until the commit.
func (t *shipmentTransaction) addToAccount(ctx context.Context, shipmentCount int) {
	const update = "UPDATE {schema}.accounts SET shipment_count = shipment_count + $2 WHERE id = $1"
	t.requireRowCount("accounts", t.execute(ctx, update, t.accountID, shipmentCount), 1)
}

// execute returns the number of rows that statement has changed.
func (t *shipmentTransaction) execute(ctx context.Context, statement string, arguments ...any) int64 {
	var result pgconn.CommandTag
	if t.err == nil {
		result, t.err = t.tx.Exec(ctx, expandGroupSQL(statement, t.proxy.schema), arguments...)
	}
	return result.RowsAffected()
}

// queryIDs runs a statement whose parameters are the shipment's key and updatedAt.
func (t *shipmentTransaction) queryIDs(ctx context.Context, statement string) (ids []int64) {
	if t.err == nil {
		// CollectRows returns the error of Query.
		rows, _ := t.tx.Query(ctx, expandGroupSQL(statement, t.proxy.schema), t.shipmentID, t.accountID, t.updatedAt)
		ids, t.err = pgx.CollectRows(rows, pgx.RowTo[int64])
	}
	return ids
}

// requireRowCount finds a lost child on the write side, before the write hides it from groupChecker.
func (t *shipmentTransaction) requireRowCount(tableName string, actual, expected int64) {
	if t.err == nil && actual != expected {
		t.anomalies.Add(history.LostChild, "a write of shipment %d/%d changed %d rows of %s, expected %d",
			t.shipmentID, t.accountID, actual, tableName, expected)
	}
}
