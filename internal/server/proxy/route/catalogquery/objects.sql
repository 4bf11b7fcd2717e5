-- Every relation, function, type, collation and text search object, as JSON for a list of route.Object.
WITH tables AS (SELECT object AS oid FROM members WHERE class = 'pg_class'::regclass),
-- The shards get these without a dependency. See configurationsQuery in pgddl.
configurations AS (
  SELECT tableoid AS class, oid AS object FROM pg_ts_config c WHERE oid >= 16384 AND (
    EXISTS (SELECT FROM pg_attribute WHERE attrelid IN (TABLE tables) AND (atttypid = 'regconfig'::regtype
      OR atttypid = 'tsvector'::regtype AND c.oid::regconfig::text = current_setting('default_text_search_config')))
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TABLE tables) AND strpos(encode(tgargs, 'escape'), cfgname) > 0)))
SELECT json_agg(json_build_object('Kind', kind, 'Schema', nspname, 'Name', name, 'IsInGroup', is_in_group)) FROM (
  SELECT kind, nspname, name, bool_or(copied.object IS NOT NULL) AS is_in_group
  FROM (SELECT 0, tableoid, oid, relnamespace, relname FROM pg_class
      UNION ALL SELECT 1, tableoid, oid, pronamespace, proname FROM pg_proc
      UNION ALL SELECT 2, tableoid, oid, typnamespace, typname FROM pg_type
      UNION ALL SELECT 3, tableoid, oid, collnamespace, collname FROM pg_collation WHERE oid >= 16384
      UNION ALL SELECT 4, tableoid, oid, cfgnamespace, cfgname FROM pg_ts_config
      UNION ALL SELECT 4, tableoid, oid, dictnamespace, dictname FROM pg_ts_dict) objects(kind, class, object, schema, name)
    JOIN schemas ON schemas.oid = schema LEFT JOIN (TABLE members UNION TABLE configurations) copied USING (class, object)
  GROUP BY kind, nspname, name) named
