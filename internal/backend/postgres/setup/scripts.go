package setup

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/migrate"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// A store's SQL is in four kinds of scripts, which formatUpgrade brings to a store that an earlier release installed.
//
//   - metadata.sql, tables.sql, held.sql and log_tables.sql create the tables of format 2, and do not change.
//   - The files in migrations/ change those tables. Each runs once.
//   - The function scripts run again before a process first uses a store of an earlier meta.ScriptRevision. They must be
//     idempotent, and must work without the user's table.
//   - deferred.sql runs after them, in the background.
var (
	//go:embed format2.sql
	format2Script string
	//go:embed format3.sql
	format3Script string
	//go:embed migrations
	migrationFiles embed.FS
	//go:embed deferred.sql
	deferredScript string
)

// sharedScripts are the function scripts of every store.
var sharedScripts = []string{
	recovery.DumpScript,
	rowapi.RowAPIScript, capture.CaptureScript, tabledef.PrimaryKeyScript, tabledef.PartitionScript, tabledef.DefinitionScript, migrate.MigrationScript, snapshot.KeyDirectoryScript, meta.LongKeyScript, claimScript,
	capture.RewindScript, tabledef.PublicationScript,
}

// The names in the table applied_script. A migration has that of its file.
const functionScriptName, deferredScriptName = "functions", "deferred"

// buildMigrationScript returns the migrations other than appliedNames, in the order of their names.
func buildMigrationScript(appliedNames []string) string {
	var script strings.Builder
	names, _ := fs.Glob(migrationFiles, "migrations/*.sql") // The pattern is valid.
	for _, name := range names {
		if !slices.Contains(appliedNames, name) {
			text, _ := migrationFiles.ReadFile(name) // The file is embedded.
			script.WriteString(buildRevisionUpdate(name) + string(text) + "\n;\n")
		}
	}
	return script.String()
}

func buildFunctionScript(s *meta.Store) string {
	script := meta.LifecycleScript + tabledef.TablesScript + strings.Join(sharedScripts, "")
	if s.HasLog() {
		script += recovery.DatabaseScript + capture.LogScript + fence.BuildFenceScript(s) + migrate.ClientTransactionScript
	}
	return buildRevisionUpdate(functionScriptName) + script + meta.PrivilegesScript
}

func buildDeferredScript() string { return buildRevisionUpdate(deferredScriptName) + deferredScript }

func buildRevisionUpdate(scriptName string) string {
	return fmt.Sprintf(`CREATE TABLE IF NOT EXISTS {meta}.applied_script (name text PRIMARY KEY, revision int NOT NULL);
		INSERT INTO {meta}.applied_script VALUES ('%s', %d) ON CONFLICT (name) DO UPDATE SET revision = excluded.revision;
		`, scriptName, meta.ScriptRevision)
}

// installedScripts says which scripts have run on a store.
type installedScripts struct {
	format int
	// hasTables is for tables.sql and held.sql.
	hasTables bool
	// names has every script that has run, and currentNames those that ran at meta.ScriptRevision.
	names, currentNames []string
}

func (u *formatUpgrade) readInstalledScripts(ctx context.Context, connection *pgx.Conn) (installedScripts, error) {
	const hasTable = "EXISTS (SELECT FROM pg_class WHERE relnamespace = '{meta}'::regnamespace AND relname = '%s')"
	var installed installedScripts
	var hasRevisions bool
	err := connection.QueryRow(ctx, u.store.Expand(fmt.Sprintf(
		"SELECT format_version, "+hasTable+", "+hasTable+" FROM {meta}.store", "log_progress", "applied_script",
	))).Scan(&installed.format, &installed.hasTables, &hasRevisions)
	if err != nil || !hasRevisions {
		return installed, err
	}
	query := u.store.Expand("SELECT array_agg(name), array_agg(name) FILTER (WHERE revision >= $1) FROM {meta}.applied_script")
	err = connection.QueryRow(ctx, query, meta.ScriptRevision).Scan(&installed.names, &installed.currentNames)
	return installed, err
}
