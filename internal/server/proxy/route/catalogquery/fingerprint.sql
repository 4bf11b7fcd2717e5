-- Changes whenever a result of the other queries may. $1 is the group's schema, and $2 has its tables.
WITH schemas AS (SELECT xmin, oid FROM pg_namespace WHERE nspname !~ '^pg_(toast|temp)'),
relations AS (
  SELECT oid, relname, relnamespace, relrowsecurity FROM pg_class
  WHERE oid >= 16384 AND relnamespace IN (SELECT oid FROM schemas)),
tables AS (
  SELECT oid FROM relations
  WHERE relname = ANY ($2::text[]) AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1::text))
SELECT sum(hashtext(version)) FROM (
  SELECT concat_ws(' ', xmin, oid) FROM schemas
  UNION ALL SELECT concat_ws(' ', oid, relname, relnamespace, relrowsecurity) FROM relations
  UNION ALL SELECT concat_ws(' ', version, object) FROM (
      SELECT xmin, oid FROM pg_operator UNION ALL SELECT xmin, oid FROM pg_cast UNION ALL SELECT xmin, oid FROM pg_collation
      UNION ALL SELECT xmin, oid FROM pg_ts_config UNION ALL SELECT xmin, oid FROM pg_ts_dict
      UNION ALL SELECT xmin, oid FROM pg_constraint WHERE contypid <> 0) objects(version, object)
    WHERE object >= 16384
  UNION ALL SELECT version FROM (
      SELECT concat_ws(' ', oid, rolname, rolsuper, rolbypassrls) FROM pg_roles
      UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_auth_members
      UNION ALL SELECT concat_ws(' ', oid, relowner, relforcerowsecurity) FROM pg_class WHERE relrowsecurity) roles(version)
    WHERE EXISTS (SELECT FROM pg_policy WHERE concat(polqual, polwithcheck) ~ ':relid |(funcid|resulttype) [0-9]{5}')
  -- The columns of the types that initdb has not created, which can have constraints and casts.
  UNION ALL SELECT concat_ws(' ', objid, objsubid, refobjid) FROM pg_depend WHERE refclassid = 'pg_type'::regclass
    AND classid = 'pg_class'::regclass AND objsubid > 0 AND objid IN (SELECT oid FROM relations)
  UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_proc
    WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_type
    WHERE oid >= 16384 AND typnamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT concat_ws(' ', xmin, attrelid, attnum) FROM pg_attribute WHERE attrelid IN (SELECT oid FROM tables)
  UNION ALL SELECT concat_ws(' ', xmin, indexrelid) FROM pg_index WHERE indrelid IN (SELECT oid FROM tables)
  UNION ALL SELECT concat_ws(' ', version, object) FROM (
      SELECT xmin, oid, tgrelid FROM pg_trigger WHERE NOT tgisinternal
      UNION ALL SELECT xmin, oid, ev_class FROM pg_rewrite WHERE oid >= 16384
      UNION ALL SELECT xmin, oid, polrelid FROM pg_policy
      UNION ALL SELECT xmin, oid, adrelid FROM pg_attrdef
      UNION ALL SELECT xmin, oid, conrelid FROM pg_constraint WHERE contype IN ('c', 'f', 'n')
      UNION ALL SELECT xmin, inhparent, inhrelid FROM pg_inherits) parts(version, object, relation)
    WHERE relation IN (SELECT oid FROM relations)) versions(version)
