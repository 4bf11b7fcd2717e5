package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// sqlDriver is an application that keeps its own SQL, with one row in each transaction.
//
// Plain SQL returns no version, so the driver orders each key's writes itself. It numbers a write between the
// statement's reply and the commit. The transaction holds the row's lock then, so the next write gets a higher number.
type sqlDriver struct {
	spec    *Spec
	schema  *client.Schema
	sides   sqlSides
	routers []*sqlRouter
	// proxy, unless nil, gets the load. The source's own side then serves only the preload.
	proxy *sqlSide
	// group and checker are nil unless the Spec has a group.
	group   *groupWriter
	checker *groupChecker
	// writeCount is the number of statements that have changed a row.
	writeCount atomic.Uint64
	// keyLocks stand in for the row's lock if the reply follows the commit, as that of a batch does.
	keyLocks [1 << 18]sync.Mutex
}

func connectSQLDriver(
	ctx context.Context, spec *Spec, clientCount int, tables []SQLTable, anomalies *history.Anomalies,
) (*sqlDriver, error) {
	if len(tables) == 0 {
		return nil, errors.New("sql_clients needs a cluster on PostgreSQL: pass --store postgresql")
	}
	if spec.SQLClients.Batches && (len(spec.Faults) > 0 || spec.RandomFaults != nil) {
		return nil, errors.New("sql_clients.batches cannot order a write with an unknown outcome: omit it or the faults")
	}
	driver := &sqlDriver{spec: spec, schema: schema.Default()}
	tableName := driver.schema.Definition().Table
	var err error
	if driver.sides, err = connectSQLSides(ctx, tableName, tables); err != nil {
		return nil, err
	}
	if spec.SQLClients.Proxy {
		driver.proxy = driver.sides[1]
		driver.proxy.copy = history.Owner
	}
	if spec.HasGroup() {
		driver.group = &groupWriter{proxy: driver.proxy, anomalies: anomalies}
		driver.checker = &groupChecker{stores: slices.Concat(driver.sides[:1], driver.sides[2:]), anomalies: anomalies}
	}
	for range clientCount {
		driver.routers = append(driver.routers, newSQLRouter(tableName, driver.sides))
	}
	return driver, nil
}

func listColumnNames() (names []string) {
	for _, column := range schema.Default().Columns() {
		names = append(names, column.Name)
	}
	return names
}

// buildStatements returns the SQL of each write and of history.Read. The parameters are columns in schema order.
func buildStatements(table pgx.Identifier) map[history.Kind]string {
	const whereKey = " WHERE shipment_id = $1 AND account_id = $2"
	var parameters, assignments []string
	for index, name := range listColumnNames() {
		parameters = append(parameters, fmt.Sprint("$", index+1))
		assignments = append(assignments, name+" = excluded."+name)
	}
	name, columns := table.Sanitize(), strings.Join(listColumnNames(), ", ")
	insert := fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s) ON CONFLICT (shipment_id, account_id) DO ",
		name, columns, strings.Join(parameters, ", "))
	return map[history.Kind]string{
		history.Insert: insert + "NOTHING",
		history.Put:    insert + "UPDATE SET " + strings.Join(assignments[statusColumn:], ", "),
		history.Patch:  "UPDATE " + name + " SET status = $3, updated_at = $4" + whereKey,
		history.Delete: "DELETE FROM " + name + whereKey,
		history.Read:   "SELECT " + columns + " FROM " + name + whereKey,
	}
}

// listArguments returns the parameters of the statement of kind, for the write with writeID.
func (d *sqlDriver) listArguments(codec *rowCodec, kind history.Kind, key, writeID uint32) []any {
	arguments := append(make([]any, 0, columnCount), codec.keys.GetShipmentID(key), codec.keys.GetAccountID(key))
	switch kind {
	case history.Delete, history.Read:
		return arguments
	case history.Patch:
		return append(arguments, codec.getStatus(key, writeID), codec.getTimestamp(key, writeID))
	}
	codec.fillCells(key, history.Value{Base: writeID, Last: writeID}, false)
	for column := statusColumn; column < columnCount; column++ {
		var value any
		if cell := codec.cells[column]; cell != nil {
			value = d.schema.Columns()[column].Type.DecodeValue(cell)
		}
		arguments = append(arguments, value)
	}
	return arguments
}

func (d *sqlDriver) getSourceTable() pgx.Identifier {
	return pgx.Identifier{d.sides[0].schema, d.schema.Definition().Table}
}

// requireEmptyTable also gives an empty table its secondary indexes.
func (d *sqlDriver) requireEmptyTable(ctx context.Context) error {
	var hasRows bool
	err := d.sides[0].pool.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+d.getSourceTable().Sanitize()+")").Scan(&hasRows)
	if hasRows {
		return errTableNotEmpty
	}
	for _, columns := range d.spec.SQLClients.Indexes {
		var names []string
		for _, column := range columns {
			names = append(names, pgx.Identifier{column}.Sanitize())
		}
		if err == nil {
			statement := fmt.Sprintf("CREATE INDEX ON %s (%s)", d.getSourceTable().Sanitize(), strings.Join(names, ", "))
			_, err = d.sides[0].pool.Exec(ctx, statement)
		}
	}
	return err
}

func (d *sqlDriver) preloadRows(ctx context.Context, codec *rowCodec, firstKey uint32, count int) error {
	rows := pgx.CopyFromSlice(count, func(index int) ([]any, error) {
		return d.listArguments(codec, history.Insert, firstKey+uint32(index), 0), nil
	})
	_, err := d.sides[0].pool.CopyFrom(ctx, d.getSourceTable(), listColumnNames(), rows)
	if err == nil && int(firstKey)+count == d.spec.Rows {
		return d.settlePreload(ctx)
	}
	return err
}

// settlePreload leaves the table as one that has grown slowly. Without statistics the server plans each statement as a
// bitmap scan, and the first reader of each new page would write it again, to the WAL too, as part of the run.
func (d *sqlDriver) settlePreload(ctx context.Context) error {
	const insufficientPrivilege = "42501"
	if _, err := d.sides[0].pool.Exec(ctx, "VACUUM (ANALYZE) "+d.getSourceTable().Sanitize()); err != nil {
		return err
	}
	_, err := d.sides[0].pool.Exec(ctx, "CHECKPOINT")
	if refusal, isRefused := errors.AsType[*pgconn.PgError](err); isRefused && refusal.Code == insufficientPrivilege {
		return nil
	}
	return err
}

func (d *sqlDriver) drawFirstAttempt(writeID uint32) firstAttempt {
	source, rules := newRandom(d.spec.Seed, uint64(writeID), routeStream), d.spec.SQLClients
	switch draw := source.nextFloat(); {
	case draw < rules.StaleShare:
		return otherSide
	case draw < rules.StaleShare+rules.DirectShare:
		return lastKnownSide
	default:
		return noDirectAttempt
	}
}

// sendWrite sets the Version and Copy of write, and returns the error that the row API has for its outcome.
func (d *sqlDriver) sendWrite(ctx context.Context, codec *rowCodec, write *history.Operation) error {
	ctx, cancel := context.WithTimeout(ctx, d.spec.ClientTimeout+minTransactionTime)
	defer cancel()
	arguments := d.listArguments(codec, write.Kind, write.Key, write.Value.Last)
	account, attempt := codec.keys.GetAccountID(write.Key), d.drawFirstAttempt(write.Value.Last)
	if d.spec.SQLClients.Batches {
		lock := &d.keyLocks[int(write.Key)%len(d.keyLocks)]
		lock.Lock()
		defer lock.Unlock()
	}
	statement := sqlStatement{kind: write.Kind, account: account, arguments: arguments}
	statement.receive = func(side *sqlSide, rows pgx.Rows) error {
		rows.Close()
		if write.Copy, write.Version = side.copy, 0; rows.Err() == nil && rows.CommandTag().RowsAffected() > 0 {
			write.Version = history.PreloadedVersion + history.Version(d.writeCount.Add(1))
		}
		return rows.Err()
	}
	if d.group != nil {
		statement.continueTransaction = func(tx pgx.Tx) error {
			if write.Version == 0 {
				return nil
			}
			rest := shipmentTransaction{
				groupWriter: d.group, tx: tx, shipmentID: codec.keys.GetShipmentID(write.Key), accountID: account,
				updatedAt: codec.getTimestamp(write.Key, write.Value.Last),
			}
			return rest.writeChildren(ctx, write.Kind)
		}
	}
	isUnknown, err := d.runStatement(ctx, d.routers[write.Client], attempt, statement)
	switch hasChangedRow := write.Version != 0; {
	case isUnknown && hasChangedRow:
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	case err != nil, hasChangedRow:
		return err
	case write.Kind == history.Insert:
		return client.ErrPreconditionFailed
	default:
		return client.ErrNotFound
	}
}

// readRow returns the write side's row in the row API's encoding, without a version.
func (d *sqlDriver) readRow(ctx context.Context, codec *rowCodec, read *history.Operation) (client.EncodedRow, error) {
	ctx, cancel := context.WithTimeout(ctx, d.spec.ClientTimeout+minTransactionTime)
	defer cancel()
	var values [][]any
	account, arguments := codec.keys.GetAccountID(read.Key), d.listArguments(codec, history.Read, read.Key, 0)
	statement := sqlStatement{kind: history.Read, account: account, arguments: arguments}
	statement.receive = func(_ *sqlSide, rows pgx.Rows) (err error) {
		values, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
		return err
	}
	_, err := d.runStatement(ctx, d.routers[read.Client], noDirectAttempt, statement)
	if err != nil {
		return client.EncodedRow{}, err
	} else if len(values) == 0 {
		return client.EncodedRow{}, client.ErrNotFound
	}
	cells := make([][]byte, columnCount)
	for column, value := range values[0] {
		switch value := value.(type) {
		case string:
			cells[column] = []byte(value)
		case int64:
			cells[column] = schema.AppendInt64(nil, value)
		case time.Time:
			cells[column] = schema.AppendTimestamp(nil, value)
		}
	}
	return client.EncodedRow{Key: d.schema.AppendKey(nil, cells), Value: d.schema.AppendValue(nil, cells)}, nil
}
