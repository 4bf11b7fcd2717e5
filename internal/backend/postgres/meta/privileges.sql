-- Revokes what ALTER DEFAULT PRIVILEGES has granted on the metadata, which has rows of the table and decides its write
-- side. The script follows every other function script, and is idempotent.
DO $body$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, object,
      CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
    FROM (SELECT 'SCHEMA {meta}', nspacl, nspowner, 'USAGE' FROM pg_namespace WHERE nspname = {meta_literal}
      UNION ALL SELECT format('{meta}.%I', relname), relacl, relowner,
          CASE WHEN relname IN ('route', 'ownership_token', 'accepted_definition', 'dropped_column', 'missing_value') THEN 'SELECT' END
        FROM pg_class WHERE relnamespace = {meta_literal}::regnamespace
      UNION ALL SELECT format('FUNCTION %s', oid::regprocedure), proacl, proowner, 'EXECUTE'
        FROM pg_proc WHERE pronamespace = {meta_literal}::regnamespace
    ) objects(object, acl, owner, public_privilege), aclexplode(acl)
    WHERE grantor = owner AND grantee <> owner AND (grantee = 0 AND privilege_type = public_privilege) IS NOT TRUE
  LOOP
    EXECUTE statement;
  END LOOP;
END
$body$;
