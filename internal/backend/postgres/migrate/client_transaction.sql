-- What the checks of a ClientTransaction need. They run with the client's role. The script is idempotent.

-- Returns two digests of the catalog, as the calling transaction sees it, without a lock on any table. The first covers
-- the tables of the group. The second covers the objects that they use, which used_objects lists.
CREATE OR REPLACE FUNCTION {meta}.digest_definition(used_objects jsonb, OUT table_digest text, OUT object_digest text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off
SET plan_cache_mode = force_generic_plan AS $body$
DECLARE
  relations oid[] := ARRAY(SELECT relation FROM {meta}.list_relations());
  types oid[];
  routines oid[];
  schemas oid[];
BEGIN
  SELECT concat(sum(hashtextextended(part, 0))) INTO table_digest FROM pg_class r, LATERAL (
    SELECT (r.oid, relname, relnamespace, relowner, relacl, relrowsecurity, relforcerowsecurity, relpersistence, relam,
      reltablespace, relreplident, reloptions)::text
    UNION ALL SELECT (attrelid, attnum, xmin, cmin)::text FROM pg_attribute WHERE attrelid = r.oid AND (attnum > 0 OR attacl IS NOT NULL)
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_trigger WHERE tgrelid = r.oid AND (NOT tgisinternal OR tgenabled <> 'O')
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_policy WHERE polrelid = r.oid
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_rewrite WHERE ev_class = r.oid
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_constraint WHERE conrelid = r.oid
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_statistic_ext WHERE stxrelid = r.oid
    UNION ALL SELECT oid::text FROM pg_attrdef WHERE adrelid = r.oid
    UNION ALL SELECT (inhrelid, xmin)::text FROM pg_inherits WHERE inhparent = r.oid OR inhrelid = r.oid
    UNION ALL SELECT (oid, relname, reloptions, indisvalid)::text FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = r.oid
    UNION ALL SELECT (p.oid, p.xmin)::text FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
      WHERE prrelid = r.oid AND pubname = {meta_literal}
    UNION ALL SELECT (oid, relname, relnamespace, relacl, seqincrement)::text FROM pg_sequence JOIN pg_class ON oid = seqrelid
      WHERE oid = ANY(ARRAY(SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = r.oid
        UNION ALL SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
          WHERE adrelid = r.oid))
  ) parts(part) WHERE r.oid = ANY(relations);
  table_digest := table_digest || (SELECT concat(' ', count(*)) FROM pg_constraint
    WHERE confrelid = ANY(ARRAY(SELECT relation FROM {meta}.list_tables(), {meta}.list_partition_tree(root) WHERE shard_key IS NOT NULL)));

  SELECT array_agg(oid) FILTER (WHERE catalog = 'pg_type'), array_agg(oid) FILTER (WHERE catalog = 'pg_proc'),
      array_agg(oid) FILTER (WHERE catalog = 'pg_namespace') || ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY(relations))
    INTO types, routines, schemas FROM jsonb_to_recordset(used_objects) used(catalog text, oid oid);
  -- A body names routines that need not exist yet, or that have gained an overload.
  routines := routines || ARRAY(SELECT oid FROM pg_proc WHERE oid >= 16384 AND proname = ANY(ARRAY(
    SELECT DISTINCT unnest(ARRAY[word[1], lower(word[1])])::name FROM pg_proc, regexp_matches(prosrc, '(\w+)"?\s*[(]', 'g') word
    WHERE oid = ANY(routines))));
  SELECT concat(sum(hashtextextended(part, 0))) INTO object_digest FROM (
    SELECT (oid, xmin, cmin)::text FROM pg_proc WHERE oid = ANY(routines)
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_namespace WHERE oid = ANY(schemas)
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_type WHERE oid = ANY(types)
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_enum WHERE enumtypid = ANY(types)
    UNION ALL SELECT (oid, xmin, cmin)::text FROM pg_constraint WHERE contypid = ANY(types)
    UNION ALL SELECT (attrelid, attnum, a.xmin, a.cmin)::text FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid WHERE t.oid = ANY(types)
    UNION ALL SELECT (oid, xmin)::text FROM pg_cast WHERE oid >= 16384 AND ARRAY[castsource, casttarget] && types
    UNION ALL SELECT (oid, xmin)::text FROM pg_operator WHERE oid >= 16384 AND (ARRAY[oprleft, oprright] && types OR oprcode = ANY(routines))
    UNION ALL SELECT (oid, xmin)::text FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT (oid, xmin)::text FROM pg_ts_dict WHERE oid >= 16384
    UNION ALL SELECT (mapcfg, maptokentype, mapseqno, xmin)::text FROM pg_ts_config_map WHERE mapcfg >= 16384
    UNION ALL SELECT (e.oid, e.xmin)::text FROM pg_extension e JOIN jsonb_to_recordset(used_objects) used(catalog text, name text)
      ON catalog = 'pg_extension' AND name = quote_ident(extname)
  ) parts(part);
END
$body$;

-- Returns roleRights as JSON in hexadecimal.
CREATE OR REPLACE FUNCTION {meta}.encode_role_rights() RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $body$
  SELECT encode(convert_to(jsonb_object_agg(rolname, ARRAY(SELECT format('%I %s', rolname, description) FROM (
    SELECT 'is a superuser' WHERE rolsuper UNION ALL SELECT 'has BYPASSRLS' WHERE rolbypassrls
    UNION SELECT format('%s %s', kind, roleid::regrole) FROM pg_auth_members,
      LATERAL (SELECT 'inherits from' WHERE inherit_option UNION ALL SELECT 'can become' WHERE set_option) kinds(kind)
      WHERE member = r.oid) rights(description) ORDER BY 1))::text, 'UTF8'), 'hex')
  FROM pg_roles r
$body$;

-- These tables and columns have only what the catalog shows to every role. privileges.sql names the tables too.
GRANT SELECT ON {meta}.accepted_definition, {meta}.dropped_column, {meta}.missing_value TO PUBLIC;
GRANT SELECT (dropped_columns, has_had_slot, has_fence, publication) ON {meta}.store TO PUBLIC;
-- ALTER DEFAULT PRIVILEGES may have removed the usual grant.
GRANT EXECUTE ON FUNCTION {meta}.digest_definition, {meta}.encode_role_rights, {meta}.list_relations,
  {meta}.list_partition_tree, {meta}.list_properties,
  {meta}.list_retyped_columns, {meta}.list_file_nodes, {meta}.list_attached_leaves, {meta}.has_replaced_file, {meta}.get_accepted,
  {meta}.describe_column, {meta}.describe_publication, {meta}.needs_leaf_publication, {meta}.qualify_column, {meta}.remove_modifiers,
  {meta}.find_row_alteration, {meta}.find_capture_fault, {meta}.is_fence_enabled, {meta}.is_table_fenced TO PUBLIC;
