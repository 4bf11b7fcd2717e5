package pgddl

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// reference names an object outside the table in any database.
type reference struct {
	Catalog, Identity string
	Phase             Phase
}

// relationUse is a table, view or sequence that an object of the table needs. It has contents, and so is not created.
type relationUse struct {
	user, schema, name string
	// isInGroup stands for any relation of the group. It only tells the walker which routines use one.
	isInGroup bool
	// isMoved marks a function body that names a column's sequence with a schema other than the table's.
	isMoved bool
}

type dependencies struct {
	// references has each object after those that it depends on.
	references []reference
	relations  []relationUse
	// movedNames is for relocation.
	movedNames []qualifiedName
}

type catalogEntry struct {
	Catalog string
	OID     uint32
}

// triggerClones is a FROM item with the trigger t and its clones, on the relations that have rows.
const triggerClones = `(WITH RECURSIVE clone AS (SELECT t.oid, t.tgrelid, t.tgenabled
      UNION ALL SELECT c.oid, c.tgrelid, c.tgenabled FROM clone JOIN pg_inherits ON inhparent = clone.tgrelid
      JOIN pg_trigger c ON c.tgrelid = inhrelid AND c.tgparentid = clone.oid)
    SELECT tgenabled, relname FROM clone JOIN pg_class ON pg_class.oid = tgrelid WHERE relkind <> 'p') clone`

// isTriggerEnabled holds if the trigger t fires on any relation. Each partition can enable or disable its own clone.
const isTriggerEnabled = `coalesce((SELECT bool_or(tgenabled <> 'D') FROM ` + triggerClones + `), t.tgenabled <> 'D')`

// typeExtrasQuery selects the user's casts and operators between the types of table $1, or between one of them and a
// built-in type. The application's statements use them, although nothing of the table depends on them.
var typeExtrasQuery = pgtable.BuildUsedTypes("$1") + `, own_type(oid) AS (
  SELECT type FROM used UNION SELECT typarray FROM used JOIN pg_type ON oid = type WHERE typarray <> 0)
SELECT catalog, oid FROM (
  SELECT 'pg_cast', oid, ARRAY[castsource, casttarget] FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT 'pg_operator', oid, ARRAY[oprleft, oprright] FROM pg_operator WHERE oid >= 16384 AND oprcode <> 0
) entry(catalog, oid, types)
WHERE types && ARRAY(TABLE own_type) AND 16384 > ALL(SELECT unnest(types) EXCEPT TABLE own_type)
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog::regclass AND objid = entry.oid AND deptype IN ('e', 'i'))
ORDER BY oid`

// configurationsQuery selects the user's text search configurations that table $1 needs without depending on them: the
// database's default, the argument of a trigger such as tsvector_update_trigger, and any that a column can name.
var configurationsQuery = relationsClause + `SELECT 'pg_ts_config', c.oid FROM pg_ts_config c WHERE c.oid >= 16384 AND (
  EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND (atttypid = 'regconfig'::regtype
    OR atttypid = 'tsvector'::regtype AND c.oid::regconfig::text = current_setting('default_text_search_config')))
  OR EXISTS (SELECT FROM relation r JOIN pg_trigger t ON tgrelid = r.oid AND tgnargs > 0
    WHERE strpos(pg_get_triggerdef(t.oid), quote_literal(c.oid::regconfig)) > 0
      OR strpos(pg_get_triggerdef(t.oid), quote_literal(cfgname)) > 0)) ORDER BY 2`

// rootsQuery selects the catalog entries of the table with OID $1, with the Name and the Phase of their objects.
var rootsQuery = relationsClause + `SELECT root.* FROM relation r, LATERAL (
  SELECT 'pg_class', r.oid, 'a column', 'table'
  UNION ALL SELECT 'pg_attrdef', oid, 'a default', 'table' FROM pg_attrdef WHERE adrelid = r.oid AND level = 0
  UNION ALL SELECT 'pg_class', oid, format('index "%s"%s', relname, suffix), 'table'
    FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = r.oid AND NOT relispartition
  UNION ALL SELECT 'pg_constraint', oid, format('constraint "%s"%s', conname, suffix), 'table'
    FROM pg_constraint WHERE conrelid = r.oid AND contype = 'c' AND coninhcount = 0
  UNION ALL SELECT 'pg_trigger', oid, format('trigger "%s"%s', tgname, suffix), 'access' FROM pg_trigger t
    WHERE tgrelid = r.oid AND NOT tgisinternal AND tgparentid = 0 AND ` + isTriggerEnabled + `
      AND tgname !~ '^[!~]?tablesplit_'
  UNION ALL SELECT 'pg_policy', oid, format('policy "%s"%s', polname, suffix), 'access'
    FROM pg_policy WHERE polrelid = r.oid
) root(catalog, oid, name, phase) WHERE (phase = 'table' OR $2) AND (root.oid <> r.oid OR level = 0 OR relkind = 'p')
ORDER BY phase DESC, root.oid`

// edgesQuery selects what entry $2 of catalog $1 depends on. A member of an extension depends only on the extension,
// and an implicit object, such as an array type, only on its origin. Entries below 16384 exist in every database.
const edgesQuery = `WITH edge AS (
  SELECT * FROM pg_depend WHERE classid = $1::text::regclass AND objid = $2
    AND ($1 <> 'pg_class' OR refclassid <> 'pg_namespace'::regclass) AND ($1 IN ('pg_type', 'pg_proc')
      OR deptype <> 'i')
  UNION ALL SELECT d.* FROM pg_type t JOIN pg_class c ON c.oid = typrelid AND relkind = 'c'
    JOIN pg_depend d ON classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'n'
    WHERE $1 = 'pg_type' AND t.oid = $2)
SELECT DISTINCT refclassid::regclass::text, refobjid FROM edge WHERE refobjid >= 16384
  AND (deptype IN ('e', 'i') OR NOT EXISTS (SELECT FROM edge WHERE deptype IN ('e', 'i'))) ORDER BY 2`

// entryQuery selects an entry's identity, whether another object creates it, its schema and name, and a
// function's body. Only a function's name is unquoted.
const entryQuery = `SELECT identity,
  EXISTS (SELECT FROM pg_depend WHERE classid = $1::text::regclass AND objid = $2 AND deptype IN ('e', 'i')),
  coalesce(schema, ''), coalesce((SELECT proname::text FROM pg_proc WHERE $1 = 'pg_proc' AND oid = $2), name, ''),
  coalesce((SELECT coalesce(pg_get_function_sqlbody(p.oid), prosrc) FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE $1 = 'pg_proc' AND p.oid = $2 AND lanname IN ('sql', 'plpgsql')), '')
FROM pg_identify_object($1::text::regclass, $2, 0)`

// groupRelationsQuery selects table $1, its partitions and the sequences $2.
var groupRelationsQuery = relationsClause + `SELECT c.oid, nspname::text, relname::text, relkind = 'S'
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE c.oid = ANY(ARRAY(SELECT oid FROM relation) || $2::text[]::regclass[]::oid[]) ORDER BY c.oid <> $1, 2, 3`

// dependencyWalker searches pg_depend depth first.
type dependencyWalker struct {
	dependencies
	connection *pgx.Conn
	// table is the one whose objects are being visited.
	table *pgtable.Table
	phase Phase
	// domainConstraints are visited after the rest of their root, because they can lead back to an entry in progress.
	domainConstraints []catalogEntry
	// visited has the relations that each entry needs, directly or not.
	visited map[catalogEntry][]relationUse
}

// dependencyRoot is a row of rootsQuery.
type dependencyRoot struct {
	catalogEntry
	Name  string
	Phase Phase
}

func findDependencies(ctx context.Context, connection *pgx.Conn, group Group, hasAccess bool) (dependencies, error) {
	w := &dependencyWalker{connection: connection, visited: map[catalogEntry][]relationUse{}}
	roots := make([][]dependencyRoot, len(group))
	for index, table := range group {
		err := w.addGroupRelations(ctx, table)
		if err != nil {
			return dependencies{}, err
		}
		if roots[index], err = pgtable.QueryStructs[dependencyRoot](ctx, connection, rootsQuery, table.OID, hasAccess); err != nil {
			return dependencies{}, err
		}
	}
	// An object gets the phase of its first user.
	for _, phase := range []Phase{PhaseTable, PhaseAccess} {
		for index, table := range group {
			if err := w.visitRoots(ctx, group, table, roots[index], phase); err != nil {
				return dependencies{}, err
			}
		}
	}
	if !hasAccess {
		return w.dependencies, nil
	}
	for _, table := range group {
		w.table = table.Table
		sequences, err := w.listLateBoundSequences(ctx)
		if err != nil {
			return dependencies{}, err
		}
		if !table.IsReference() {
			w.addRelations(group.qualifyName(table, "a default"), sequences)
		}
		if err := w.visitExtras(ctx); err != nil {
			return dependencies{}, err
		}
	}
	return w.dependencies, nil
}

// addGroupRelations marks the relations that exist wherever table does as visited.
func (w *dependencyWalker) addGroupRelations(ctx context.Context, table GroupTable) error {
	type relation struct {
		OID uint32
		qualifiedName
		IsSequence bool
	}
	relations, err := pgtable.QueryStructs[relation](ctx, w.connection, groupRelationsQuery, table.OID, listSequenceNames(table.Table))
	for _, found := range relations {
		if !found.IsSequence || !table.IsReference() {
			w.visited[catalogEntry{"pg_class", found.OID}] = []relationUse{{isInGroup: true}}
			w.movedNames = append(w.movedNames, found.qualifiedName)
		}
	}
	return err
}

func (w *dependencyWalker) visitRoots(ctx context.Context, group Group, table GroupTable, roots []dependencyRoot, phase Phase) error {
	w.table = table.Table
	for _, root := range roots {
		if root.Phase != phase || table.IsReference() && (root.Catalog == "pg_trigger" || root.Catalog == "pg_constraint") {
			continue
		}
		relations, err := w.visitRoot(ctx, root.catalogEntry, root.Phase)
		if err != nil {
			return err
		}
		if !table.IsReference() || root.Catalog != "pg_attrdef" {
			w.addRelations(group.qualifyName(table, root.Name), relations)
		}
	}
	return nil
}

func (w *dependencyWalker) addRelations(user string, relations []relationUse) {
	for _, relation := range relations {
		if relation.user = user; !relation.isInGroup && !slices.Contains(w.relations, relation) {
			w.relations = append(w.relations, relation)
		}
	}
}

// listLateBoundSequences returns the sequences that a default names as text, for which pg_depend has no entry.
func (w *dependencyWalker) listLateBoundSequences(ctx context.Context) ([]relationUse, error) {
	var names []bodyName
	for _, column := range w.table.Columns {
		if column.Sequence == "" && strings.Contains(column.Expression, "nextval(") {
			names = append(names, listBodyNames(column.Expression)...)
		}
	}
	entries, err := findNamedEntries(ctx, w.connection, 0, w.table.OID, names)
	if err != nil {
		return nil, err
	}
	return w.visitAll(ctx, entries)
}

// visitExtras visits what the application's statements can use, although no object of the table depends on it.
func (w *dependencyWalker) visitExtras(ctx context.Context) error {
	w.phase = PhaseAccess
	for _, query := range []string{typeExtrasQuery, configurationsQuery} {
		entries, err := pgtable.QueryStructs[catalogEntry](ctx, w.connection, query, w.table.OID)
		if err != nil {
			return err
		}
		if _, err := w.visitAll(ctx, entries); err != nil {
			return err
		}
	}
	return nil
}

func (w *dependencyWalker) visitRoot(ctx context.Context, root catalogEntry, phase Phase) ([]relationUse, error) {
	w.phase = phase
	relations, err := w.visitEdges(ctx, root, nil)
	for ; err == nil && len(w.domainConstraints) > 0; w.domainConstraints = w.domainConstraints[1:] {
		var found []relationUse
		found, err = w.visitEdges(ctx, w.domainConstraints[0], nil)
		relations = append(relations, found...)
	}
	return relations, err
}

// visitEdges visits what entry depends on, and then adds own, unless it is nil.
func (w *dependencyWalker) visitEdges(ctx context.Context, entry catalogEntry, own *reference) ([]relationUse, error) {
	edges, err := pgtable.QueryStructs[catalogEntry](ctx, w.connection, edgesQuery, entry.Catalog, entry.OID)
	if err != nil {
		return nil, err
	}
	relations, err := w.visitAll(ctx, edges)
	if own != nil {
		w.references = append(w.references, *own)
	}
	return relations, err
}

func (w *dependencyWalker) visitAll(ctx context.Context, entries []catalogEntry) (relations []relationUse, err error) {
	for _, entry := range entries {
		if _, isVisited := w.visited[entry]; !isVisited {
			w.visited[entry] = nil
			if w.visited[entry], err = w.visitEntry(ctx, entry); err != nil {
				return nil, err
			}
		}
		for _, relation := range w.visited[entry] {
			if !slices.Contains(relations, relation) {
				relations = append(relations, relation)
			}
		}
	}
	return relations, nil
}

func (w *dependencyWalker) visitEntry(ctx context.Context, entry catalogEntry) ([]relationUse, error) {
	var identity, schemaName, name, body string
	var isImplicit bool
	err := w.connection.QueryRow(ctx, entryQuery, entry.Catalog, entry.OID).
		Scan(&identity, &isImplicit, &schemaName, &name, &body)
	switch {
	case err != nil:
		return nil, err
	case isImplicit:
		return w.visitEdges(ctx, entry, nil)
	case entry.Catalog == "pg_class":
		return []relationUse{{schema: schemaName, name: name}}, nil
	case entry.Catalog == "pg_type":
		const query = "SELECT 'pg_constraint', oid FROM pg_constraint WHERE contypid = $1"
		constraints, err := pgtable.QueryStructs[catalogEntry](ctx, w.connection, query, entry.OID)
		if err != nil {
			return nil, err
		}
		w.domainConstraints = append(w.domainConstraints, constraints...)
	}
	relations, err := w.visitEdges(ctx, entry, &reference{entry.Catalog, identity, w.phase})
	if err != nil || entry.Catalog != "pg_proc" {
		return relations, err
	}
	// A body is not checked when its function is created, so what it names can follow the function.
	names := listBodyNames(body)
	named, err := findNamedEntries(ctx, w.connection, entry.OID, w.table.OID, names)
	if err != nil {
		return nil, err
	}
	sequences, err := findMovedSequences(ctx, w.connection, w.table, names)
	if err != nil {
		return nil, err
	}
	namedRelations, err := w.visitAll(ctx, named)
	relations = slices.Concat(relations, sequences, namedRelations)
	if slices.Contains(relations, relationUse{isInGroup: true}) {
		w.movedNames = append(w.movedNames, qualifiedName{unquoteIdentifier(schemaName), name})
	}
	return relations, err
}
