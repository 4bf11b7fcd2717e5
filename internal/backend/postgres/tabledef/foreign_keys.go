package tabledef

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// FindExampleRow returns the text of a row of query, or "" if it has none. A timeout of 0 means none.
// In a transaction, the caller has to roll the settings back.
func FindExampleRow(ctx context.Context, connection *pgx.Conn, query string, timeout time.Duration) (example string, err error) {
	// With a LIMIT, the planner would expect an early row and choose a nested loop.
	const statements = `SELECT set_config(name, 'on', true) FROM unnest('{enable_seqscan,enable_hashjoin}'::text[]) name;
		SET LOCAL statement_timeout = %d;
		WITH found AS MATERIALIZED (%s) SELECT ROW(found.*)::text FROM found LIMIT 1`
	results, err := connection.PgConn().Exec(ctx, fmt.Sprintf(statements, timeout.Milliseconds(), query)).ReadAll()
	if err != nil || len(results[2].Rows) == 0 {
		return "", err
	}
	return string(results[2].Rows[0][0]), nil
}

// CheckForeignKeyRows returns the problem of a foreign key that joins rows of different shard keys, or nil.
// query is a result of its BuildViolationQuery.
func CheckForeignKeyRows(
	ctx context.Context, connection *pgx.Conn, key pgddl.ForeignKey, query string, timeout time.Duration,
) (*catalog.Problem, error) {
	example, err := FindExampleRow(ctx, connection, query, timeout)
	if example == "" {
		return nil, err
	}
	return &catalog.Problem{IsBlocking: true,
		Message: fmt.Sprintf("%s joins rows with different shard keys, as for the value %.200s", key, example),
		Fix: "correct the rows, drop the foreign key, or make " + key.ParentRelation + " a reference table. " +
			"This query finds them: " + query}, nil
}

// ListForeignKeys returns the foreign keys within the group of s, which is installed and has a log.
func ListForeignKeys(ctx context.Context, s *meta.Store, connection *pgx.Conn) ([]pgddl.ForeignKey, error) {
	return pgtable.QueryStructs[pgddl.ForeignKey](ctx, connection, s.Expand("SELECT * FROM {meta}.list_foreign_keys()"))
}

// ValidateForeignKeys returns Refused if a foreign key of the source's group joins rows of different shard keys.
// isEnforced means that install_rules() has run, after which no write can add such rows, and a key is not scanned again.
func ValidateForeignKeys(ctx context.Context, s *meta.Store, isEnforced bool) error {
	if !s.Group.HasMembers() {
		return nil
	}
	// The scans need the planner's usual settings, and a correction has to reach the log as the application's writes do.
	connection, err := conn.ConnectToURL(ctx, s.Options.URL)
	if err != nil {
		return s.Pools.Classify(ctx, err)
	}
	defer connection.Close(context.WithoutCancel(ctx))
	keys, err := ListForeignKeys(ctx, s, connection)
	if err == nil && isEnforced {
		err = correctDerivedKeys(ctx, s, connection, keys)
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		if keys[i].MayJoinShards() {
			err = validateForeignKey(ctx, s, connection, keys[i], isEnforced)
		}
	}
	return err
}

// correctDerivedKeys gives each row whose shard key comes from its parent that parent's, once, before the first cutover.
// The triggers of `prepare` miss a row that a replica has written, or that a parent's change above read committed could
// not see. A correction can leave the next level outdated, so the passes repeat until one finds nothing.
func correctDerivedKeys(ctx context.Context, s *meta.Store, connection *pgx.Conn, keys []pgddl.ForeignKey) error {
	var isNeeded bool
	query := "SELECT bool_and(is_owner) AND NOT " + flagDerivedKeysCorrected.BuildCondition() + " FROM {meta}.ownership"
	if err := connection.QueryRow(ctx, s.Expand(query)).Scan(&isNeeded); !isNeeded {
		return err
	}
	// This value of corrects_shard_keys queues no check of rules.sql, which would find the next level outdated.
	const settings = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL session_replication_role = replica; " +
		"SET LOCAL tablesplit.corrects_shard_keys = 'by level'; " +
		"SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = '200ms'; "
	for hasCorrected := true; hasCorrected; {
		hasCorrected = false
		for _, key := range keys {
			if !key.FillsShardKey {
				continue
			}
			if err := conn.RetryWhileLocked(ctx, func() error {
				result, err := connection.Exec(ctx, settings+key.BuildCorrection())
				hasCorrected = hasCorrected || result.RowsAffected() > 0
				return err
			}); err != nil {
				return err
			}
		}
	}
	_, err := connection.Exec(ctx, s.Expand(flagDerivedKeysCorrected.BuildInsert()))
	return err
}

const flagDerivedKeysCorrected meta.StoreFlag = "derived keys corrected"

// IsForeignKeyValidated reports whether ValidateForeignKeys has passed key in s, which is installed.
func IsForeignKeyValidated(ctx context.Context, s *meta.Store, connection *pgx.Conn, key pgddl.ForeignKey) (bool, error) {
	return getValidationFlag(key).IsSet(ctx, s, connection)
}

func getValidationFlag(key pgddl.ForeignKey) meta.StoreFlag {
	return meta.StoreFlag(fmt.Sprint("validated foreign key ", key.OID, " ", key.Name))
}

func validateForeignKey(ctx context.Context, s *meta.Store, connection *pgx.Conn, key pgddl.ForeignKey, isEnforced bool) error {
	if isValidated, err := IsForeignKeyValidated(ctx, s, connection, key); isValidated || err != nil {
		return err
	}
	problem, err := CheckForeignKeyRows(ctx, connection, key, key.BuildViolationQuery(key.ChildRelation, key.ParentRelation), 0)
	if problem != nil {
		return failure.New(failure.Refused, "%s", problem)
	} else if err != nil || !isEnforced {
		return err
	}
	_, err = connection.Exec(ctx, s.Expand("INSERT INTO {meta}.flag VALUES ($1) ON CONFLICT DO NOTHING"), string(getValidationFlag(key)))
	return err
}
