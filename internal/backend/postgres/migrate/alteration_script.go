package migrate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

const ownAlterationAdvice = "if the source already has the change, run `tablesplit migrate` without a file"

func (a *alteration) runOnce(ctx context.Context, script pgddl.Script, shardGrants []string) error {
	if len(script.Statements) == 0 {
		return nil
	} else if !a.isInstalled {
		return errors.New("the table differs from the schema, as `tablesplit check` shows; " + ownAlterationAdvice)
	}
	hash := sha256.Sum256([]byte(strings.Join(script.Statements, ";\n")))
	result, err := a.connection.Exec(ctx, a.store.Expand(`UPDATE {meta}.store SET script_hash = $1
		WHERE script_hash IS DISTINCT FROM $1 OR {meta}.is_script_reverted($1)
			OR EXISTS (SELECT FROM {meta}.script_effect WHERE script_hash = $1 AND built_indexes <> $2)`), hash[:], fmt.Sprint(script.Indexes))
	if err != nil {
		return err
	}
	if a.hasRunScript = result.RowsAffected() > 0; !a.hasRunScript {
		return a.requireEffect(ctx, hash[:])
	}
	oldGrants, err := tabledef.RecordSourceGrants(ctx, a.store, a.connection)
	if err == nil {
		err = a.recordShardRevocations(ctx, script, shardGrants, oldGrants)
	}
	if err != nil {
		return err
	}
	var oldProperties []string
	if err := a.connection.QueryRow(ctx, a.store.Expand("SELECT {meta}.list_properties()")).Scan(&oldProperties); err != nil {
		return err
	}
	if err := a.runStatements(ctx, script); err != nil {
		return err
	}
	if err := a.detectRowReads(ctx); err != nil {
		return err
	}
	_, err = a.connection.Exec(ctx, a.store.Expand(`INSERT INTO {meta}.script_effect VALUES ($1, $2, {meta}.list_properties())
		ON CONFLICT (script_hash) DO UPDATE SET old_properties = $2, new_properties = excluded.new_properties, built_indexes = NULL`),
		hash[:], oldProperties)
	return err
}

// requireEffect refuses a repeated script that is partly reverted. Neither running nor skipping it would be right.
func (a *alteration) requireEffect(ctx context.Context, hash []byte) error {
	var property *string
	if err := a.connection.QueryRow(ctx, a.store.Expand("SELECT {meta}.find_reverted_property($1)"), hash).Scan(&property); property == nil {
		return err
	}
	return fmt.Errorf("the last migration ran the same SQL, and only some of its changes were reverted, such as that of %q: "+
		"pass a file with those statements alone, or no file", *property)
}

func (a *alteration) runStatements(ctx context.Context, script pgddl.Script) error {
	if err := script.Run(ctx, a.connection, limitAlteration); a.wasAltered && conn.HasSQLState(err, "42") {
		return fmt.Errorf("%w; %s", err, ownAlterationAdvice)
	} else if err != nil {
		return err
	}
	_, err := a.connection.Exec(ctx, "SET LOCAL statement_timeout = 0")
	return err
}
