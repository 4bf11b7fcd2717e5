-- The code that a use of a name runs, as route.Code. $2 has the co-located tables of the schema $1, and $3 is the
-- metadata schema. The events are 0 for a call, 1 for a read, and 2, 3 and 4 for an insert, an update and a delete.
-- The body of an object that is stored parsed is only the relations and functions in its tree.
WITH RECURSIVE colocated(oid, root) AS (
  SELECT oid, relname FROM pg_class
  WHERE relname = ANY ($2::text[]) AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1::text)
  UNION SELECT inhrelid, root FROM colocated JOIN pg_inherits ON inhparent = oid),
schemas AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_(toast|temp)' AND nspname <> $3::text),
functions AS (SELECT * FROM pg_proc WHERE pronamespace IN (SELECT oid FROM schemas)),
relations AS (
  SELECT oid, relname, relkind FROM pg_class
  WHERE oid >= 16384 AND relnamespace IN (SELECT oid FROM schemas) AND oid NOT IN (SELECT oid FROM colocated)),
events(event, command) AS (VALUES (1, 'FROM '), (2, 'INSERT INTO '), (3, 'UPDATE '), (4, 'DELETE FROM ')),
trees(name, event, command, tree, is_read_only) AS (
  SELECT proname, 0, 'FROM ', prosqlbody::text, provolatile <> 'v' FROM functions
    WHERE oid >= 16384 AND prosqlbody IS NOT NULL
  UNION ALL SELECT relname, event, CASE ev_type WHEN '1' THEN command ELSE 'FROM ' END, ev_action::text, false
    FROM pg_rewrite JOIN relations ON relations.oid = ev_class JOIN events ON ev_type = '1' OR event > 1
    WHERE relkind <> 'm'
  UNION ALL SELECT relname, 1, 'FROM ', concat(polqual, polwithcheck), false
    FROM pg_policy JOIN relations ON relations.oid = polrelid
  UNION ALL SELECT relname, 2, 'FROM ', adbin::text, false FROM pg_attrdef JOIN relations ON relations.oid = adrelid)
SELECT proname::text, 0, prosrc, provolatile <> 'v' FROM functions
  WHERE oid >= 16384 AND probin IS NULL AND prosqlbody IS NULL
UNION ALL SELECT name, event, concat_ws('; ',
    (SELECT string_agg(DISTINCT coalesce(quote_ident(proname) || '()', command || quote_ident(relname)), '; ')
      FROM regexp_matches(tree, ':(funcid|opfuncid|aggfnoid|relid) ([0-9]+)', 'g') reference
        LEFT JOIN functions ON reference[1] <> 'relid' AND functions.oid = reference[2]::oid AND proname <> 'nextval'
        LEFT JOIN pg_class ON reference[1] = 'relid' AND pg_class.oid = reference[2]::oid),
    CASE WHEN tree ~ ':commandType [2-5]' THEN 'UPDATE "an unknown table"' END,
    CASE WHEN tree ~ ':varattno -[1-5] ' THEN 'xmin' END, CASE WHEN tree ~ 'SQLVALUEFUNCTION :op [1-8] ' THEN 'now()' END,
    CASE WHEN tree ~ ':rowMarks [(]' THEN 'FOR UPDATE' END), is_read_only
  FROM trees
UNION ALL SELECT relname, event, quote_ident(proname) || '()', false
  FROM pg_trigger JOIN relations ON relations.oid = tgrelid JOIN functions ON functions.oid = tgfoid
    JOIN (VALUES (2, 4), (3, 16), (4, 8 | 32)) masks(event, mask) ON tgtype & mask <> 0
  WHERE NOT tgisinternal AND tgenabled <> 'D'
UNION ALL SELECT relname, event, command || quote_ident(root), false
  FROM colocated JOIN pg_class USING (oid), events WHERE relname <> root
UNION ALL SELECT parent.relname, event, command || quote_ident(child.relname), false
  FROM pg_inherits JOIN relations parent ON parent.oid = inhparent JOIN pg_class child ON child.oid = inhrelid, events
-- The fence refuses a cascade into a co-located table, and only when a row is affected.
UNION ALL SELECT parent.relname, event,
    CASE WHEN event = 4 AND action = 'c' THEN 'DELETE FROM ' ELSE 'UPDATE ' END || quote_ident(child.relname), false
  FROM pg_constraint JOIN relations parent ON parent.oid = confrelid JOIN relations child ON child.oid = conrelid,
    LATERAL (VALUES (3, confupdtype), (4, confdeltype)) actions(event, action)
  WHERE action NOT IN ('a', 'r')
