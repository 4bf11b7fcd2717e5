-- Every relation, function and type, as route.Object. The group has the tables $2 of the schema $1, their parts, what
-- those depend on, and the rest of any extension among them.
WITH RECURSIVE members(class, object) AS (
  SELECT 'pg_class'::regclass::oid, oid FROM pg_class
  WHERE relname = ANY ($2::text[]) AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1::text)
  UNION SELECT related.* FROM members, LATERAL (
    SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, object) AND deptype IN ('a', 'i', 'e')
    UNION ALL SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (class, object)
      AND (refclassid <> 'pg_class'::regclass OR (SELECT relkind FROM pg_class WHERE oid = refobjid) = 'S')) related)
SELECT kind, nspname::text, name::text, bool_or(members.object IS NOT NULL)
FROM (SELECT 0, tableoid, oid, relnamespace, relname FROM pg_class
    UNION ALL SELECT 1, tableoid, oid, pronamespace, proname FROM pg_proc
    UNION ALL SELECT 2, tableoid, oid, typnamespace, typname FROM pg_type) objects(kind, class, object, schema, name)
  JOIN pg_namespace ON pg_namespace.oid = schema LEFT JOIN members USING (class, object)
WHERE nspname !~ '^pg_(toast|temp)' GROUP BY kind, nspname, name
