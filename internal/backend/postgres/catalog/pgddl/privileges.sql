-- Follows relationsClause, and selects the privileges on the table, its sequences $2 and the references $3.
, login AS (
  SELECT oid, rolname, rolbypassrls FROM pg_roles WHERE rolcanlogin AND NOT rolsuper AND rolname <> current_user
    AND (has_any_column_privilege(oid, $1::oid, 'INSERT, UPDATE') OR has_table_privilege(oid, $1::oid, 'DELETE'))
), table_grant AS (
  SELECT name, '' AS column_name, entry.* FROM relation, aclexplode(coalesce(relacl, acldefault('r', relowner))) entry
  UNION ALL SELECT name, attname::text, entry.*
    FROM relation r JOIN pg_attribute ON attrelid = r.oid AND NOT attisdropped, aclexplode(attacl) entry
), reference AS (
  SELECT item ->> 'Catalog' AS catalog, item ->> 'Identity' AS name FROM jsonb_array_elements($3::jsonb) item
), table_schema AS (
  SELECT n.* FROM relation JOIN pg_namespace n ON n.oid = relnamespace WHERE level = 0
), granted(class, name, column_name, grantor, grantee, type, is_grantable) AS (
  SELECT 'TABLE', * FROM table_grant
  UNION ALL SELECT 'SCHEMA', '"{table schema}"', '', grantor, grantee, 'USAGE', false FROM table_grant, table_schema
    WHERE has_schema_privilege(CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END, oid, 'USAGE')
  UNION ALL SELECT 'SEQUENCE', format('"{table schema}".%I', relname), '', entry.*
    FROM unnest($2::text[]) name JOIN pg_class ON oid = name::regclass,
    aclexplode(coalesce(relacl, acldefault('s', relowner))) entry
  UNION ALL SELECT 'ROUTINE', name, '', entry.*
    FROM reference JOIN pg_proc ON oid = CASE catalog WHEN 'pg_proc' THEN to_regprocedure(name) END,
    aclexplode(coalesce(proacl, acldefault('f', proowner))) entry
  UNION ALL SELECT 'SCHEMA', name, '', entry.*
    FROM reference JOIN pg_namespace ON oid = CASE catalog WHEN 'pg_namespace' THEN to_regnamespace(name) END,
    aclexplode(coalesce(nspacl, acldefault('n', nspowner))) entry WHERE privilege_type = 'USAGE'
)
SELECT jsonb_build_object('Class', class, 'Object', name, 'Column', column_name, 'Type', type, 'IsGrantable',
  is_grantable,
  'Role', coalesce(rolname, 'public'), 'IsWriter', grantee IN (
    SELECT grantee FROM table_grant WHERE privilege_type IN ('INSERT', 'UPDATE', 'DELETE')
      AND EXISTS (SELECT FROM login WHERE pg_has_role(login.oid, nullif(grantee, 0), 'MEMBER'))))
FROM granted LEFT JOIN pg_roles ON oid = grantee WHERE grantee = 0 OR NOT rolsuper AND rolname <> current_user

UNION SELECT jsonb_build_object('Class', class, 'Object', name, 'Type', privilege_type, 'IsGrantable', is_grantable,
  'Role', coalesce(rolname, 'public'), 'IsOptional', true)
FROM (SELECT 'SCHEMA', '"{table schema}"', coalesce(nspacl, acldefault('n', nspowner)) FROM table_schema
  UNION ALL SELECT 'TYPE', name, coalesce(typacl, acldefault('T', typowner))
    FROM reference JOIN pg_type ON oid = CASE catalog WHEN 'pg_type' THEN to_regtype(name) END
) optional(class, name, acl), aclexplode(acl) LEFT JOIN pg_roles ON oid = grantee
WHERE privilege_type = 'USAGE'
  AND (grantee = 0 AND class = 'TYPE' OR NOT rolsuper AND rolname NOT IN (current_user, 'pg_database_owner'))

UNION SELECT jsonb_build_object('Class', class, 'Object', object, 'Type', type, 'Role', rolname, 'IsEffective', true)
FROM login, relation r, LATERAL (
  SELECT 'TABLE', name, type FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) type
    WHERE has_table_privilege(login.oid, r.oid, type)
  UNION ALL SELECT 'SCHEMA', '"{table schema}"', 'USAGE' WHERE has_schema_privilege(login.oid, relnamespace, 'USAGE')
  UNION ALL VALUES ('DATABASE', '', 'CONNECT'), ('ROLE', '', 'LOGIN')
  UNION ALL SELECT 'ROLE', name, CASE WHEN rolbypassrls THEN 'BYPASSRLS' ELSE 'OWNERSHIP' END
    WHERE relrowsecurity AND (rolbypassrls OR NOT relforcerowsecurity AND pg_has_role(login.oid, relowner, 'USAGE'))
) effective(class, object, type) WHERE level = 0
ORDER BY 1
