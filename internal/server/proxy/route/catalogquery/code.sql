-- The code that a use of a name runs, as JSON for a list of route.Code. A use of a type counts as a read of its name.
-- The body of an object that is stored parsed is only the relations, functions and types in its tree.
WITH functions AS (
  SELECT p.*, lanname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE pronamespace IN (SELECT oid FROM schemas WHERE nspname <> $4::text)),
relations AS (
  SELECT oid, relname, relkind FROM pg_class WHERE oid >= 16384 AND oid NOT IN (SELECT oid FROM colocated)
    AND relnamespace IN (SELECT oid FROM schemas WHERE nspname <> $4::text)),
types AS (SELECT * FROM pg_type WHERE oid >= 16384 AND typnamespace IN (SELECT oid FROM schemas)),
events(event, command) AS (VALUES (1, 'FROM '), (2, 'INSERT INTO '), (3, 'UPDATE '), (4, 'DELETE FROM ')),
trees(name, event, command, tree, is_read_only) AS (
  SELECT proname::text, 0, 'FROM ', concat(prosqlbody, proargdefaults), provolatile <> 'v' FROM functions
    WHERE oid >= 16384 AND (prosqlbody IS NOT NULL OR proargdefaults IS NOT NULL)
  -- A call checks the domains of its parameters and its result.
  UNION ALL SELECT proname, 0, 'FROM ', ':resulttype ' || type, true
    FROM functions, unnest(coalesce(proallargtypes, proargtypes::oid[]) || prorettype) type
    WHERE lanname IN ('sql', 'plpgsql') AND type >= 16384 AND (SELECT typtype = 'd' FROM pg_type WHERE oid = type)
  UNION ALL SELECT proname, 0, 'FROM ', concat_ws(' :funcid ', '', aggtransfn::oid, aggfinalfn::oid, aggcombinefn::oid,
      aggmtransfn::oid, aggminvtransfn::oid, aggmfinalfn::oid), false
    FROM pg_aggregate JOIN functions ON oid = aggfnoid WHERE oid >= 16384
  UNION ALL SELECT oprname, 5, 'FROM ', ':funcid ' || oprcode::oid, false FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT relname, event, CASE ev_type WHEN '1' THEN command ELSE 'FROM ' END, ev_action::text, false
    FROM pg_rewrite JOIN relations ON relations.oid = ev_class JOIN events ON ev_type = '1' OR event > 1
    WHERE relkind <> 'm'
  UNION ALL SELECT relname, 1, 'FROM ', concat(polqual, polwithcheck), false
    FROM pg_policy JOIN relations ON relations.oid = polrelid
  UNION ALL SELECT relname, event, 'FROM ', tree, false FROM relations JOIN (
      SELECT adrelid, 2, adbin::text FROM pg_attrdef
      UNION ALL SELECT relation, event, tree FROM unnest('{2,3}'::int[]) event, (
        SELECT conrelid, conbin::text FROM pg_constraint WHERE contype = 'c'
        UNION ALL SELECT indrelid, concat(indexprs, indpred) FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
        UNION ALL SELECT tgrelid, tgqual::text FROM pg_trigger WHERE tgqual IS NOT NULL AND tgenabled <> 'D'
        UNION ALL SELECT attrelid, ':resulttype ' || atttypid FROM pg_attribute WHERE atttypid >= 16384) checks(relation, tree)
      -- A statement can convert a column's value without naming a type.
      UNION ALL SELECT attrelid, 1, ':funcid ' || castfunc FROM pg_attribute JOIN pg_cast ON atttypid IN (castsource, casttarget)
        WHERE atttypid >= 16384 AND castcontext <> 'e'
    ) parts(relation, event, tree) ON relation = oid
  UNION ALL SELECT typname, 1, 'FROM ', concat_ws(' :resulttype ', coalesce(typdefaultbin::text, ''), typbasetype, typelem), false
    FROM types WHERE typtype = 'd' OR typelem >= 16384
  UNION ALL SELECT typname, 1, 'FROM ', conbin::text, false FROM pg_constraint JOIN types ON types.oid = contypid
  UNION ALL SELECT typname, 1, 'FROM ', ':resulttype ' || atttypid, false FROM types JOIN pg_attribute ON attrelid = typrelid
    WHERE atttypid >= 16384 AND typrelid IN (SELECT oid FROM relations WHERE relkind = 'c')
  UNION ALL SELECT typname, 1, 'FROM ', ':funcid ' || castfunc, false
    FROM pg_cast JOIN types ON types.oid IN (castsource, casttarget) WHERE castfunc >= 16384
  UNION ALL SELECT id, 0, 'FROM ', tree, false FROM table_code)
SELECT json_agg(json_build_object('Name', name, 'Event', event, 'Body', body, 'IsReadOnly', is_read_only)) FROM (
SELECT proname::text, 0, prosrc, provolatile <> 'v' FROM functions
  WHERE oid >= 16384 AND lanname NOT IN ('c', 'internal') AND prosqlbody IS NULL
-- Code that the planner cannot read may run any query. That in C knows no table unless it is given a name or a text.
UNION ALL SELECT proname, 0, 'EXECUTE', true FROM functions
  WHERE oid >= 16384 AND provolatile <> 'i' AND lanname NOT IN ('sql', 'plpgsql', 'internal') AND (lanname <> 'c'
    OR probin !~ ('/(autoinc|citext|dict_\w+|fuzzystrmatch|hstore|insert_username|lo|ltree|moddatetime|pg_stat_statements|'
      || 'pg_trgm|pgcrypto|sslinfo|tcn|unaccent|uuid-ossp)$')
    AND (prorettype = 'trigger'::regtype OR proargtypes::oid[] OPERATOR(pg_catalog.&&)
      '{text,varchar,bpchar,name,cstring,refcursor,oid,regclass,text[]}'::regtype[]::oid[]))
UNION ALL SELECT name, event, concat_ws('; ',
    (SELECT string_agg(DISTINCT CASE reference[1]
        WHEN 'relid' THEN (SELECT command || quote_ident(relname) FROM pg_class WHERE oid = object)
        WHEN 'resulttype' THEN (SELECT quote_ident(typname) FROM pg_type WHERE oid = object AND object >= 16384
          AND (SELECT relkind <> 'c' FROM pg_class WHERE oid = typrelid) IS NOT TRUE)
        ELSE (SELECT quote_ident(proname) || '()' FROM pg_proc WHERE oid = object AND proname <> 'nextval'
          AND (reference[1] <> 'opfuncid' OR object >= 16384)
          AND pronamespace IN (SELECT oid FROM schemas WHERE nspname <> $4::text)) END, '; ')
      FROM regexp_matches(tree, ':(funcid|opfuncid|aggfnoid|winfnoid|relid|resulttype) ([0-9]+)', 'g') reference,
        CAST(reference[2] AS oid) object),
    CASE WHEN tree ~ ':commandType [2-5]' THEN 'UPDATE "an unknown table"' END,
    CASE WHEN tree ~ ':varattno -[1-5] ' THEN 'xmin' END, CASE WHEN tree ~ 'SQLVALUEFUNCTION :op [1-8] ' THEN 'now()' END,
    CASE WHEN tree ~ ':rowMarks [(]' THEN 'FOR UPDATE' END), is_read_only
  FROM trees
UNION ALL SELECT relname, event, quote_ident(proname) || '()', false
  FROM pg_trigger JOIN relations ON relations.oid = tgrelid JOIN functions ON functions.oid = tgfoid
    JOIN trigger_events ON tgtype & mask <> 0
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
OFFSET 0) code(name, event, body, is_read_only) WHERE body <> ''
