-- The SQL of the expressions and bodies that are stored parsed, as a JSON object. $1 has their IDs. It locks their tables.
SELECT json_object_agg(id, CASE class::regclass::text
  WHEN 'pg_policy' THEN (SELECT pg_get_expr(CASE part WHEN 'using' THEN polqual ELSE polwithcheck END, polrelid)
    FROM pg_policy WHERE oid = object)
  WHEN 'pg_attrdef' THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = object)
  WHEN 'pg_constraint' THEN (SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE oid = object)
  WHEN 'pg_trigger' THEN substring(pg_get_triggerdef(object) FROM ' WHEN (\(.*\)) EXECUTE FUNCTION ')
  WHEN 'pg_proc' THEN pg_get_function_sqlbody(object) END)
FROM (SELECT id, split_part(id, ' ', 2)::oid, split_part(id, ' ', 3)::oid, split_part(id, ' ', 5) FROM unnest($1::text[]) id)
  parts(id, class, object, part)
