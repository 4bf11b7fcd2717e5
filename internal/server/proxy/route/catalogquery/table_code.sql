-- The rows of table_code, as JSON for a list of route.TableCode.
SELECT json_agg(json_build_object('ID', id, 'Name', name, 'Table', root, 'Relation', relname, 'Events', events,
  'ExemptRoles', ARRAY(SELECT rolname FROM policy_roles WHERE is_policy AND is_exempt AND policy::text = split_part(id, ' ', 3)),
  'IsPolicy', is_policy, 'FunctionSchema', nspname, 'Function', proname, 'Trigger', tgname, 'IsBefore', tgtype & 3 = 3,
  'TransitionTables', array_remove(ARRAY[tgoldtable, tgnewtable], NULL),
  'Arguments', (string_to_array(encode(tgargs, 'escape'), '\000'))[1:tgnargs],
  'Expression', CASE WHEN tree ^@ ':resulttype ' THEN 'NULL::' || substr(tree, 13)::oid::regtype END) ORDER BY root, name, id)
FROM table_code JOIN colocated ON colocated.oid = relation JOIN pg_class c ON c.oid = relation
  LEFT JOIN pg_trigger t ON t.oid = coalesce(trigger, substring(id, '^code [0-9]+ ([0-9]+) [0-9]+ when$')::oid)
  LEFT JOIN pg_proc p ON p.oid = tgfoid AND trigger IS NOT NULL LEFT JOIN schemas s ON s.oid = pronamespace
