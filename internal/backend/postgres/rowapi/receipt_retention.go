package rowapi

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// The row API keeps serving the total table through an abort, so its receipts must outlast the metadata schema (R10).
// They wait in a schema of their own until the next installation takes them over, or until the last one has expired.
const (
	keptReceiptAge  = change.ReceiptWindow + time.Minute
	hasKeptReceipts = `SELECT EXISTS (SELECT FROM pg_namespace JOIN pg_class ON relnamespace = pg_namespace.oid
		WHERE nspname = '{meta}_receipts' AND relname = 'receipt' AND pg_has_role(relowner, 'USAGE'))`
	dropKeptReceipts = "DROP SCHEMA IF EXISTS {meta}_receipts CASCADE"
)

// BuildReceiptMove returns SQL that moves the receipts of a total table out of its metadata schema, unless all have expired.
// It must run under the drain lock.
func BuildReceiptMove(s *meta.Store) string {
	return s.Expand("DO $$BEGIN IF " + buildUnexpiredCondition("{meta}") + " THEN " + dropKeptReceipts +
		"; CREATE SCHEMA {meta}_receipts; ALTER TABLE {meta}.receipt SET SCHEMA {meta}_receipts; END IF; END$$; ")
}

// AdoptReceipts reverses BuildReceiptMove, in the transaction of an installation.
func AdoptReceipts(ctx context.Context, s *meta.Store, connection *pgx.Conn) error {
	var areKept bool
	err := connection.QueryRow(ctx, s.Expand(hasKeptReceipts)).Scan(&areKept)
	if areKept {
		// The kept table lacks the column if an earlier release has left it.
		_, err = connection.Exec(ctx, s.Expand(`DROP TABLE {meta}.receipt; ALTER TABLE {meta}_receipts.receipt SET SCHEMA {meta};
			ALTER TABLE {meta}.receipt ADD IF NOT EXISTS validator int8 NOT NULL DEFAULT 0; `+dropKeptReceipts))
	}
	return err
}

// postgres.DropExpiredReceipts removes what BuildReceiptMove has left, once no receipt in it is needed.
func DropExpiredReceipts(ctx context.Context, s *meta.Store) error {
	if s.Options.Log != change.TotalLog {
		return nil
	}
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		var areKept bool
		if err := connection.QueryRow(ctx, s.Expand(hasKeptReceipts)).Scan(&areKept); !areKept {
			return err
		}
		if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		_, err := connection.Exec(ctx, s.Expand("DO $$BEGIN IF NOT "+buildUnexpiredCondition("{meta}_receipts")+" THEN "+
			dropKeptReceipts+"; END IF; END$$; COMMIT"))
		return err
	})
}

func buildUnexpiredCondition(schemaName string) string {
	return fmt.Sprintf("EXISTS (SELECT FROM %s.receipt WHERE written_at >= now() - interval '%.0f s')", schemaName, keptReceiptAge.Seconds())
}
