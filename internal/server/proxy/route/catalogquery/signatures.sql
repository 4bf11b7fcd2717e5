-- Every routine, type and cast, as JSON for route.Signatures.
WITH extensions AS (
  SELECT classid AS class, objid AS object, extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
  WHERE deptype = 'e' AND refclassid = e.tableoid),
routines AS (
  SELECT p.tableoid AS class, p.oid AS object, pronamespace AS schema, jsonb_build_object('Name', proname,
      'ParameterTypes', proargtypes::oid[]::int8[], 'OptionalCount', nullif(pronargdefaults, 0),
      'IsVariadic', nullif(provariadic <> 0, false), 'ResultType', prorettype::int8, 'IsImmutable', provolatile = 'i')
    || CASE WHEN p.oid < 16384 OR lanname NOT IN ('sql', 'plpgsql') THEN '{}' ELSE jsonb_build_object(
      'ParameterNames', ARRAY(SELECT name FROM unnest(proargnames, proargmodes) parameters(name, mode)
        WHERE (mode IN ('o', 't')) IS NOT TRUE),
      'ResultNames', CASE WHEN proargmodes OPERATOR(pg_catalog.&&) '{o,t,b}' THEN ARRAY(
          SELECT coalesce(name, '') FROM unnest(proargnames, proargmodes) parameters(name, mode) WHERE mode IN ('o', 't', 'b'))
        ELSE ARRAY(SELECT attname::text FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
          AND attrelid = (SELECT typrelid FROM pg_type WHERE oid = prorettype) ORDER BY attnum) END,
      'SearchPath', (SELECT substr(setting, 13) FROM unnest(proconfig) setting WHERE setting ^@ 'search_path='),
      'Body', prosrc, 'ID', CASE WHEN prosqlbody IS NOT NULL THEN concat_ws(' ', 'code', p.tableoid, p.oid, p.xmin) END,
      'Definer', CASE WHEN prosecdef THEN pg_get_userbyid(proowner) END, 'IsProcedural', lanname = 'plpgsql') END AS fields
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE NOT 'internal'::regtype::oid = ANY (proargtypes::oid[])
  UNION ALL SELECT o.tableoid, o.oid, oprnamespace, jsonb_build_object('Name', oprname, 'Function', proname,
    'ParameterTypes', array_remove(ARRAY[oprleft, oprright]::int8[], 0), 'ResultType', oprresult::int8)
  FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode
  -- These of intarray give the results of the built-in operators that they replace.
  WHERE (proname, probin) NOT IN (VALUES ('_int_overlap', '$libdir/_int'), ('_int_contains', '$libdir/_int'),
    ('_int_contained', '$libdir/_int')) OR probin IS NULL)
SELECT json_build_object(
  'Routines', (
    SELECT json_agg(jsonb_strip_nulls(fields || jsonb_build_object('Schema', nspname, 'Extension', extname,
      'IsInGroup', nullif(members.object IS NOT NULL, false))) ORDER BY object)
    FROM routines JOIN schemas ON schemas.oid = schema LEFT JOIN members USING (class, object)
      LEFT JOIN extensions USING (class, object)
    WHERE nspname <> $4::text),
  'Types', (
    SELECT json_agg(json_build_object('OID', t.oid::int8, 'Schema', nspname, 'Name', typname, 'Category', typcategory,
      'Base', typbasetype::int8, 'Element', typelem::int8, 'Array', typarray::int8, 'IsInGroup', object IS NOT NULL))
    FROM pg_type t JOIN schemas ON schemas.oid = typnamespace LEFT JOIN members ON (class, object) = (t.tableoid, t.oid)),
  'Casts', (
    SELECT json_agg(json_build_object('Source', castsource::int8, 'Target', casttarget::int8, 'IsImplicit', castcontext = 'i',
      'IsAutomatic', castcontext <> 'e', 'IsBuiltin', object < 16384, 'IsInGroup', members.object IS NOT NULL,
      'Extension', extname, 'Function', (SELECT proname FROM pg_proc WHERE oid = castfunc)))
    FROM (SELECT tableoid AS class, oid AS object, * FROM pg_cast) casts LEFT JOIN members USING (class, object)
      LEFT JOIN extensions USING (class, object)))
