package setup

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/migrate"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// A store's SQL is in three kinds of scripts, which formatUpgrade brings to a store that an earlier release installed.
//
//   - metadata.sql, tables.sql, held.sql and log_tables.sql run once, and have what the earlier releases created.
//   - The function scripts run again before a process first uses a store of an earlier meta.ScriptRevision. Processes of
//     earlier releases keep calling their functions. They must be idempotent, must work without the user's table, and
//     should lock no existing table, because a dump would delay that lock: add a table instead of a column.
//   - deferred.sql runs after them, in the background.
var (

	//go:embed format1.sql
	format1Script string
	//go:embed format2.sql
	format2Script string

	//go:embed deferred.sql
	deferredScript string
)

// sharedScripts are the function scripts of every store, in both formats.
var sharedScripts = []string{
	rowapi.RowAPIScript, capture.CaptureScript, tabledef.PartitionScript, tabledef.DefinitionScript, migrate.MigrationScript, snapshot.KeyDirectoryScript, meta.LongKeyScript, claimScript,
	capture.RewindScript,
}

// buildFunctionScript returns the function scripts for a store of format. log.sql and fence.sql need format 2.
func buildFunctionScript(s *meta.Store, format int) string {
	script := meta.LifecycleScript + strings.Join(sharedScripts, "")
	if s.HasLog() && format == 1 {
		script += format1Script
	} else if s.HasLog() {
		script += capture.LogScript + fence.ConditionScript + fence.FenceScript
	}
	return buildRevisionUpdate(getFunctionScriptName(format)) + script + meta.PrivilegesScript
}

func getFunctionScriptName(format int) string { return fmt.Sprint("functions of format ", format) }

const deferredScriptName = "deferred"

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
	hasTables, hasFunctions, hasDeferred bool
}

func (u *formatUpgrade) readInstalledScripts(ctx context.Context, connection *pgx.Conn) (installedScripts, error) {
	const hasTable = "EXISTS (SELECT FROM pg_class WHERE relnamespace = '{meta}'::regnamespace AND relname = '%s')"
	var installed installedScripts
	var hasRevisions bool
	var names []string
	err := connection.QueryRow(ctx, u.store.Expand(fmt.Sprintf(
		"SELECT format_version, "+hasTable+", "+hasTable+" FROM {meta}.store", "log_progress", "applied_script",
	))).Scan(&installed.format, &installed.hasTables, &hasRevisions)
	if err == nil && hasRevisions {
		err = connection.QueryRow(ctx, u.store.Expand("SELECT array_agg(name) FROM {meta}.applied_script WHERE revision >= $1"),
			meta.ScriptRevision).Scan(&names)
	}
	installed.hasFunctions = slices.Contains(names, getFunctionScriptName(installed.format))
	installed.hasDeferred = slices.Contains(names, deferredScriptName)
	return installed, err
}
