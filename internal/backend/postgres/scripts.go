package postgres

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A store's SQL is in three kinds of scripts, which formatUpgrade brings to a store that an earlier release installed.
//
//   - metadata.sql, tables.sql, held.sql and log_tables.sql run once, and have what the earlier releases created.
//   - The function scripts run again before a process first uses a store of an earlier scriptRevision. Processes of
//     earlier releases keep calling their functions. They must be idempotent, must work without the user's table, and
//     should lock no existing table, because a dump would delay that lock: add a table instead of a column.
//   - deferred.sql runs after them, in the background.
var (
	//go:embed metadata.sql
	metadataScript string
	//go:embed tables.sql
	tablesScript string
	//go:embed log_tables.sql
	logTablesScript string
	//go:embed definition.sql
	definitionScript string
	//go:embed capture.sql
	captureScript string
	//go:embed log.sql
	logScript string
	//go:embed fence.sql
	fenceScript string
	//go:embed condition.sql
	conditionScript string
	//go:embed format1.sql
	format1Script string
	//go:embed format2.sql
	format2Script string
	//go:embed lifecycle.sql
	lifecycleScript string
	//go:embed privileges.sql
	privilegesScript string
	//go:embed rowapi.sql
	rowAPIScript string
	//go:embed deferred.sql
	deferredScript string
)

// sharedScripts are the function scripts of every store, in both formats.
var sharedScripts = []string{
	rowAPIScript, captureScript, partitionScript, definitionScript, migrationScript, keyDirectoryScript, longKeyScript, claimScript,
	rewindScript,
}

const (
	// scriptRevision must rise in each release that changes a function script or deferred.sql.
	scriptRevision = 2
	// bodyTag is the dollar quote of the function bodies in the scripts.
	bodyTag = "$body$"
)

// chooseBodyTag returns a dollar quote that none of the substituted texts can end. A name may contain a dollar sign.
func chooseBodyTag(texts []string) string {
	tag := strings.TrimSuffix(bodyTag, "$")
	for slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, tag) }) {
		tag += "_"
	}
	return tag + "$"
}

// buildFunctionScript returns the function scripts for a store of format. log.sql and fence.sql need format 2.
func (s *Store) buildFunctionScript(format int) string {
	script := lifecycleScript + strings.Join(sharedScripts, "")
	if s.hasLog() && format == 1 {
		script += format1Script
	} else if s.hasLog() {
		script += logScript + conditionScript + fenceScript
	}
	return buildRevisionUpdate(getFunctionScriptName(format)) + script + privilegesScript
}

func getFunctionScriptName(format int) string { return fmt.Sprint("functions of format ", format) }

const deferredScriptName = "deferred"

func buildDeferredScript() string { return buildRevisionUpdate(deferredScriptName) + deferredScript }

func buildRevisionUpdate(scriptName string) string {
	return fmt.Sprintf(`CREATE TABLE IF NOT EXISTS {meta}.applied_script (name text PRIMARY KEY, revision int NOT NULL);
		INSERT INTO {meta}.applied_script VALUES ('%s', %d) ON CONFLICT (name) DO UPDATE SET revision = excluded.revision;
		`, scriptName, scriptRevision)
}

// installedScripts says which scripts have run on a store.
type installedScripts struct {
	format int
	// hasTables is for tables.sql and held.sql.
	hasTables, hasFunctions, hasDeferred bool
}

func (in *storeInstaller) readInstalledScripts(ctx context.Context, connection *pgx.Conn) (installedScripts, error) {
	const hasTable = "EXISTS (SELECT FROM pg_class WHERE relnamespace = '{meta}'::regnamespace AND relname = '%s')"
	var installed installedScripts
	var hasRevisions bool
	var names []string
	err := connection.QueryRow(ctx, in.store.expand(fmt.Sprintf(
		"SELECT format_version, "+hasTable+", "+hasTable+" FROM {meta}.store", "log_progress", "applied_script",
	))).Scan(&installed.format, &installed.hasTables, &hasRevisions)
	if err == nil && hasRevisions {
		err = connection.QueryRow(ctx, in.store.expand("SELECT array_agg(name) FROM {meta}.applied_script WHERE revision >= $1"),
			scriptRevision).Scan(&names)
	}
	installed.hasFunctions = slices.Contains(names, getFunctionScriptName(installed.format))
	installed.hasDeferred = slices.Contains(names, deferredScriptName)
	return installed, err
}
