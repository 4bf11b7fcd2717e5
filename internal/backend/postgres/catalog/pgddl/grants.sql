-- Follows relationsClause. Selects each grant on the table, its partitions, columns and schema, its sequences $2 and the
-- references $3, as the text that follows REVOKE. $4 is a GrantSelection.
-- A further row, after INHERITED, marks a role that has the USAGE of the table's schema only through another.
, reference AS (
  SELECT item ->> 'Catalog' AS catalog, item ->> 'Identity' AS name FROM jsonb_array_elements($3::jsonb) item
), table_schema AS (
  SELECT n.* FROM relation JOIN pg_namespace n ON n.oid = relnamespace WHERE level = 0
), access_list(class, name, column_name, owner, acl) AS (
  SELECT 'TABLE', name, NULL::name, relowner, coalesce(relacl, acldefault('r', relowner)) FROM relation
  UNION ALL SELECT 'TABLE', name, attname, relowner, attacl
    FROM relation r JOIN pg_attribute ON attrelid = r.oid AND NOT attisdropped
  UNION ALL SELECT 'SEQUENCE', format('"{table schema}".%I', relname), NULL, relowner, coalesce(relacl, acldefault('s', relowner))
    FROM unnest($2::text[]) name JOIN pg_class ON oid = to_regclass(name)
  UNION ALL SELECT 'ROUTINE', name, NULL, proowner, coalesce(proacl, acldefault('f', proowner))
    FROM reference JOIN pg_proc ON oid = CASE catalog WHEN 'pg_proc' THEN to_regprocedure(name) END
  UNION ALL SELECT 'TYPE', name, NULL, typowner, coalesce(typacl, acldefault('T', typowner))
    FROM reference JOIN pg_type ON oid = CASE catalog WHEN 'pg_type' THEN to_regtype(name) END
  UNION ALL SELECT 'SCHEMA', '"{table schema}"', NULL, nspowner, coalesce(nspacl, acldefault('n', nspowner)) FROM table_schema
  UNION ALL SELECT 'SCHEMA', name, NULL, nspowner, coalesce(nspacl, acldefault('n', nspowner))
    FROM reference JOIN pg_namespace ON oid = CASE catalog WHEN 'pg_namespace' THEN to_regnamespace(name) END
    WHERE $4::text <> 'revocable' OR oid NOT IN (SELECT oid FROM table_schema)
), granted AS (
  SELECT class, name, column_name, owner, grantee, privilege_type, is_grantable FROM access_list, aclexplode(acl)
)
SELECT DISTINCT format('%s%s%s ON %s %s FROM %s', prefix, privilege_type, ' (' || quote_ident(column_name) || ')', class, name,
  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
FROM (SELECT *, false AS is_inherited FROM granted
  -- A shard gives each grantee of the table the schema's USAGE directly, although it may only inherit that on the source.
  UNION ALL SELECT 'SCHEMA', '"{table schema}"', NULL, nspowner, r.oid, 'USAGE', false,
      r.oid NOT IN (SELECT grantee FROM granted WHERE (name, privilege_type) = ('"{table schema}"', 'USAGE'))
    FROM table_schema n, pg_roles r
    WHERE ($4 = 'held' OR $4 = 'copied' AND r.oid IN (SELECT grantee FROM granted WHERE class = 'TABLE'))
      AND has_schema_privilege(r.oid, n.oid, 'USAGE')
) entry, unnest(ARRAY['', 'GRANT OPTION FOR ', 'INHERITED ']) prefix
WHERE CASE prefix WHEN '' THEN true WHEN 'INHERITED ' THEN is_inherited ELSE is_grantable END
  AND ($4 <> 'revocable' OR grantee <> owner AND pg_get_userbyid(grantee) <> current_user)
ORDER BY 1
