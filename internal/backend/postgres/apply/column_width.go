package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A column with a lower precision or length rounds or cuts some values without an error. A migration widens each sink
// before it gets such values, but a restore can take that back. So a sink follows a log only with columns that are as wide
// as those of the log's table. A chunk or a patch waits for the sink's cursor, and so needs no check of its own.

type columnType struct {
	TableName, Name, SQLType string
	// Modifier rises with the precision or length, and is -1 without a limit.
	Modifier int32
}

func readColumnTypes(ctx context.Context, s *meta.Store, connection *pgx.Conn) ([]columnType, error) {
	return pgtable.QueryStructs[columnType](ctx, connection, `SELECT relname::text, attname::text, format_type(atttypid, atttypmod), atttypmod
		FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name) JOIN pg_attribute ON attrelid = c.oid
		WHERE attnum > 0 AND NOT attisdropped`, s.ListTableNames())
}

// requireWideColumns returns Halted if the sink s has a narrower column than the table of log. connection is that of s.
func requireWideColumns(ctx context.Context, s *meta.Store, connection *pgx.Conn, log change.LogID) error {
	owner := findLogStore(s, log)
	if owner == nil || owner == s {
		return nil
	}
	ownTypes, err := readColumnTypes(ctx, s, connection)
	limitedTypes := map[[2]string]columnType{}
	for _, own := range ownTypes {
		if own.Modifier >= 0 {
			limitedTypes[[2]string{own.TableName, own.Name}] = own
		}
	}
	if err != nil || len(limitedTypes) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	var ownerTypes []columnType
	err = owner.Pools.Connect(ctx, owner.Pools.Application, func(connection *pgx.Conn) (err error) {
		ownerTypes, err = readColumnTypes(ctx, owner, connection)
		return err
	})
	for _, given := range ownerTypes {
		if own, isLimited := limitedTypes[[2]string{given.TableName, given.Name}]; isLimited && (given.Modifier < 0 || given.Modifier > own.Modifier) {
			advice := "run `tablesplit migrate` without a file"
			if s.Options.Log == change.TotalLog {
				advice = meta.LostMigrationAdvice
			}
			return failure.New(failure.Halted, "column %q of table %s is %s in %s, and %s in %s; %s",
				own.Name, own.TableName, own.SQLType, s.Name, given.SQLType, owner.Name, advice)
		}
	}
	return err
}

func (k *Sink) isKnownToBeWide(log change.LogID, bound *meta.Binding) bool {
	checked, _ := k.wideBindings.Load(log)
	return checked == bound
}

// requireWideBinding is requireWideColumns once for each binding. A restore that changes a column's type replaces that.
func (k *Sink) requireWideBinding(ctx context.Context, log change.LogID, t *meta.Transaction) error {
	if k.isKnownToBeWide(log, t.Binding) {
		return nil
	}
	err := requireWideColumns(ctx, k.store, t.Connection, log)
	if err == nil {
		k.wideBindings.Store(log, t.Binding)
	}
	return err
}
