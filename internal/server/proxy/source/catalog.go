package source

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

const (
	// catalogMaxAge is how long DDL that bypasses this proxy can go unnoticed while statements arrive.
	catalogMaxAge = time.Second
	// maxKnownNameCount bounds Catalog.knownNames, which is emptied when it is full.
	maxKnownNameCount = 50_000
	maxNameLength     = 63
)

// LoginTriggerName is the name by which a statement gets the effects of the login triggers.
const LoginTriggerName = "login trigger"

// implicitCalls has the dependencies by which a statement can run a routine that no name in it leads to.
const implicitCalls = `pg_depend d WHERE refclassid = 'pg_proc'::regclass AND (classid IN ('pg_operator'::regclass,
	'pg_cast'::regclass) OR classid = 'pg_constraint'::regclass AND objid IN (SELECT oid FROM pg_constraint WHERE contypid <> 0))`

// An OID of 16384 or more belongs to an object that initdb has not created.
const fingerprintQuery = `SELECT coalesce(sum(hashtext(concat(version, ' ', object, ' ', relation))), 0) FROM (
	SELECT xmin, oid, NULL::regclass FROM pg_proc WHERE oid >= 16384
	UNION ALL SELECT xmin, oid, tgrelid FROM pg_trigger WHERE NOT tgisinternal
	UNION ALL SELECT xmin, oid, ev_class FROM pg_rewrite WHERE oid >= 16384
	UNION ALL SELECT xmin, oid, NULL FROM pg_event_trigger
	UNION ALL SELECT xmin, oid, polrelid FROM pg_policy
	UNION ALL SELECT xmin, oid, adrelid FROM pg_attrdef
	UNION ALL SELECT xmin, oid, confrelid FROM pg_constraint WHERE contype IN ('c', 'f')
	UNION ALL SELECT xmin, objid, refobjid FROM ` + implicitCalls + `
	UNION ALL SELECT xmin, inhrelid, inhparent FROM pg_inherits) objects(version, object, relation)`

// routineBody hides what the triggers of `prepare` set and execute. Their settings are local, and concern only the
// connection that has written. Each later statement of a transaction would otherwise have to read pg_settings first.
const routineBody = `CASE WHEN proname ~ '^tablesplit_(fill|correct)_' AND prosecdef AND prorettype = 'trigger'::regtype
	THEN regexp_replace(prosrc, '\m(set_config|current_setting|EXECUTE)\M', '', 'g') ELSE prosrc END`

// settingFunctions take the name of a setting, which a tree has as the bytes of a varlena.
const settingFunctions = `'current_setting(text)'::regprocedure, 'current_setting(text, bool)'::regprocedure,
	'set_config(text, text, bool)'::regprocedure`

// The query deparses nothing, because that would wait for locks on tables. The body of an object that is stored parsed
// is therefore only the relations and functions in its tree. A write to a view also writes to those relations.
// The split's own functions keep only caches in settings.
const definitionsQuery = `WITH trees(name, tree, needs_write) AS (
		SELECT proname, prosqlbody::text, false FROM pg_proc
			WHERE oid >= 16384 AND prosqlbody IS NOT NULL AND pronamespace IS DISTINCT FROM to_regnamespace($1)
		UNION ALL SELECT relname, ev_action::text, needs_write
			FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class, unnest(ARRAY[true, ev_type <> '1']) needs_write
			WHERE c.oid >= 16384 AND relkind <> 'm'
		UNION ALL SELECT relname, concat(polqual, polwithcheck), false
			FROM pg_policy JOIN pg_class c ON c.oid = polrelid
		UNION ALL SELECT relname, adbin::text, true FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid
		UNION ALL SELECT relname, conbin::text, true FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
			WHERE contype = 'c' AND c.oid >= 16384)
	SELECT proname::text, ` + routineBody + `, false FROM pg_proc
		WHERE oid >= 16384 AND probin IS NULL AND pronamespace IS DISTINCT FROM to_regnamespace($1)
	UNION ALL SELECT DISTINCT name, coalesce(quote_ident(proname) || '()',
			CASE WHEN needs_write THEN 'UPDATE ' ELSE '' END || quote_ident(relname), ''),
			needs_write
		FROM trees, regexp_matches(tree, ':(funcid|relid) ([0-9]+)', 'g') reference
		LEFT JOIN pg_proc p ON reference[1] = 'funcid' AND p.oid = reference[2]::oid
			AND proname <> 'nextval' AND p.oid NOT IN (` + settingFunctions + `) AND pronamespace IS DISTINCT FROM to_regnamespace($1)
		LEFT JOIN pg_class c ON reference[1] = 'relid' AND c.oid = reference[2]::oid
	UNION ALL SELECT DISTINCT name, format('%I(%s, 0)', proname, (SELECT quote_literal(string_agg(chr(byte::int), '' ORDER BY n))
			FROM string_to_table(call[2], ' ') WITH ORDINALITY bytes(byte, n) WHERE n > 4 AND byte <> '0')), needs_write
		FROM trees, regexp_matches(tree, ':funcid ([0-9]+) [^{]*(?:\{CONST [^}]*\[ ([0-9 ]+) \])?', 'g') call
		JOIN pg_proc p ON p.oid = call[1]::oid AND p.oid IN (` + settingFunctions + `)
	UNION ALL SELECT name, 'current_user', needs_write FROM trees WHERE tree ~ '\{SQLVALUEFUNCTION |:relid '
	UNION ALL SELECT relname, quote_ident(proname) || '()', true
		FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
		WHERE NOT tgisinternal AND pronamespace IS DISTINCT FROM to_regnamespace($1)
	UNION ALL SELECT '` + LoginTriggerName + `', quote_ident(proname) || '()', false
		FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid WHERE evtevent = 'login'
	UNION ALL SELECT a.proname, quote_ident(p.proname) || '()', false FROM pg_aggregate JOIN pg_proc a ON a.oid = aggfnoid
		JOIN pg_proc p ON p.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggmfinalfn) WHERE a.oid >= 16384
	UNION ALL SELECT parent.relname, 'UPDATE ' || quote_ident(child.relname), true
		FROM (SELECT inhparent, inhrelid FROM pg_inherits
			UNION SELECT confrelid, conrelid FROM pg_constraint WHERE confdeltype NOT IN ('a', 'r', ' ')
				OR confupdtype NOT IN ('a', 'r', ' ')) cascades
		JOIN pg_class parent ON parent.oid = inhparent JOIN pg_class child ON child.oid = inhrelid`

// statelessLibraries matches the libraries whose volatile functions are known to leave a session's state unchanged.
const statelessLibraries = `/(autoinc|hstore|insert_username|moddatetime|pg_stat_statements|pgcrypto|postgis[^/]*|uuid-ossp)$`

// Any other volatile function in another language than SQL and PL/pgSQL counts as dynamic SQL.
const allDefinitionsQuery = "SELECT *, false FROM (" + definitionsQuery + `) definitions
	UNION ALL SELECT '', quote_ident(proname) || '()', false, false FROM pg_proc p
		WHERE p.oid >= 16384 AND (probin IS NULL OR provolatile = 'v') AND prorettype <> 'trigger'::regtype
			AND pronamespace IS DISTINCT FROM to_regnamespace($1) AND p.oid IN (SELECT refobjid FROM ` + implicitCalls + `)
	UNION ALL SELECT proname::text, quote_ident(proname) || '()', false, true FROM pg_proc
		WHERE oid >= 16384 AND probin IS NULL AND provolatile = 'i'
	UNION ALL SELECT proname::text, 'DO', false, false FROM pg_proc
		WHERE oid >= 16384 AND probin IS NULL AND (provolatile = 'v' OR prosrc ~* '\mopen\M')
			AND pronamespace IS DISTINCT FROM to_regnamespace($1) AND proname !~ '^tablesplit_(fill|correct)_'
	UNION ALL SELECT proname::text, 'EXECUTE command', false, false FROM pg_proc p JOIN pg_language l ON l.oid = prolang
		WHERE p.oid >= 16384 AND provolatile = 'v' AND lanname NOT IN ('internal', 'sql', 'plpgsql')
			AND coalesce(probin, '') !~ '` + statelessLibraries + "'"

// Catalog keeps the effects of the database's functions, views and triggers on a session, and the planner's catalog.
//
// It checks for changes when a statement calls a name for the first time, after DDL through this proxy, and otherwise
// every catalogMaxAge. State that it misses meanwhile is lost to its session, but reaches no other.
type Catalog struct {
	source   *Source
	reads    batcher[struct{}]
	routines atomic.Pointer[sqltext.Routines]
	routing  atomic.Pointer[route.Catalog]
	// checkTime is the getUptime at the start of the last check, and changeTime that of the last known DDL.
	checkTime, changeTime, renewalTime atomic.Int64
	// The fingerprints belong to the running read.
	fingerprint, routingFingerprint int64

	namesMutex sync.RWMutex
	knownNames map[string]bool
}

func newCatalog(source *Source) *Catalog {
	c := &Catalog{source: source, knownNames: map[string]bool{}}
	c.reads.read = c.readRoutines
	c.routines.Store(sqltext.NewRoutines(nil))
	c.routing.Store(route.NewCatalog(source.options.Group.Schema, nil, nil, nil))
	return c
}

// RecordChange makes the next statement wait for a check.
func (c *Catalog) RecordChange() { c.changeTime.Store(getUptime()) }

// IsCurrent reports whether GetEffects can be called for statement without a Refresh.
func (c *Catalog) IsCurrent(statement *sqltext.Statement) bool {
	now, checkTime := getUptime(), c.checkTime.Load()
	if checkTime <= c.changeTime.Load() || now-checkTime > int64(catalogMaxAge) {
		return false
	}
	if due := c.renewalTime.Load(); now > due && c.renewalTime.CompareAndSwap(due, now+int64(catalogMaxAge)) {
		c.reads.requestRead()
	}
	if len(statement.CalledNames) == 0 {
		return true
	}
	c.namesMutex.RLock()
	defer c.namesMutex.RUnlock()
	for _, name := range statement.CalledNames {
		if !c.knownNames[truncateName(name)] {
			return false
		}
	}
	return true
}

func truncateName(name string) string { return name[:min(len(name), maxNameLength)] }

// Refresh checks for changes.
func (c *Catalog) Refresh(statement *sqltext.Statement) error {
	if _, err := c.reads.awaitRead(); err != nil {
		return err
	}
	c.namesMutex.Lock()
	defer c.namesMutex.Unlock()
	for _, name := range statement.CalledNames {
		if len(c.knownNames) >= maxKnownNameCount {
			clear(c.knownNames)
		}
		c.knownNames[strings.Clone(truncateName(name))] = true
	}
	return nil
}

// GetEffects returns what statement may do to its session.
func (c *Catalog) GetEffects(statement *sqltext.Statement) sqltext.Effects {
	return c.routines.Load().GetEffects(statement)
}

// GetRoutines returns what GetEffects uses. It returns another pointer after each change of a definition.
func (c *Catalog) GetRoutines() *sqltext.Routines { return c.routines.Load() }

func (c *Catalog) readRoutines() (struct{}, error) {
	checkTime := getUptime()
	if err := c.source.runQueries(c.loadChanges); err != nil {
		return struct{}{}, err
	}
	c.renewalTime.Store(checkTime + int64(catalogMaxAge/2))
	c.checkTime.Store(checkTime)
	return struct{}{}, nil
}

func (c *Catalog) loadChanges(ctx context.Context, connection *pgx.Conn) error {
	if err := c.loadRouting(ctx, connection); err != nil {
		return err
	}
	var fingerprint int64
	err := connection.QueryRow(ctx, fingerprintQuery).Scan(&fingerprint)
	if err != nil || fingerprint == c.fingerprint {
		return err
	}
	schema := pgx.Identifier{c.source.options.MetadataSchema}.Sanitize()
	rows, _ := connection.Query(ctx, allDefinitionsQuery, schema) // CollectRows returns the error.
	definitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sqltext.Definition])
	if err != nil {
		return err
	}
	c.routines.Store(sqltext.NewRoutines(definitions))
	c.fingerprint = fingerprint
	return nil
}
