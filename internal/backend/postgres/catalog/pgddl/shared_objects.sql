-- Selects an object for each of the references in $1 that exists, in their order. $2 is true for a combined copy.
WITH reference AS (
  SELECT item ->> 'Catalog' AS catalog, item ->> 'Identity' AS name, item ->> 'Phase' AS phase, position
  FROM jsonb_array_elements($1::jsonb) WITH ORDINALITY AS given(item, position)
), user_type AS (
  SELECT * FROM reference JOIN pg_type ON oid = CASE catalog WHEN 'pg_type' THEN to_regtype(name) END
), statement(phase, position, address, catalog, oid, owner, statements) AS (
  SELECT phase, position, CASE typtype WHEN 'd' THEN 'DOMAIN ' ELSE 'TYPE ' END || name, catalog, oid, typowner, ARRAY[
    CASE typtype
    WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', name,
      (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
    WHEN 'd' THEN concat_ws(' ', 'CREATE DOMAIN', name, 'AS', format_type(typbasetype, typtypmod),
      'COLLATE ' || nullif(typcollation, 0)::regcollation, 'DEFAULT ' || pg_get_expr(typdefaultbin, 0),
      CASE WHEN typnotnull THEN 'NOT NULL' END)
    WHEN 'c' THEN format('CREATE TYPE %s AS (%s)', name,
      (SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
          'COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped))
    ELSE (SELECT format('CREATE TYPE %s AS RANGE (%s)', name, concat_ws(', ', 'SUBTYPE = ' || rngsubtype::regtype,
        'MULTIRANGE_TYPE_NAME = ' || rngmultitypid::regtype, 'COLLATION = ' || nullif(rngcollation, 0)::regcollation,
        'SUBTYPE_DIFF = ' || nullif(rngsubdiff::oid, 0)::regproc,
        format('SUBTYPE_OPCLASS = %s.%I', opcnamespace::regnamespace, opcname)))
      FROM pg_range JOIN pg_opclass ON pg_opclass.oid = rngsubopc WHERE rngtypid = t.oid) END]
  FROM user_type t WHERE typtype IN ('e', 'd', 'c', 'r')

  UNION ALL SELECT phase, position, 'ROUTINE ' || name, catalog, oid, proowner, array_remove(ARRAY[
    pg_get_functiondef(oid),
    CASE WHEN NOT has_function_privilege('public', oid, 'EXECUTE')
      THEN format('REVOKE ALL ON ROUTINE %s FROM PUBLIC', name)
    END], NULL)
  FROM reference JOIN pg_proc ON oid = CASE catalog WHEN 'pg_proc' THEN to_regprocedure(name) END WHERE prokind <> 'a'

  UNION ALL SELECT phase, position, 'COLLATION ' || name, catalog, oid, collowner, ARRAY[
    format('CREATE COLLATION %s (%s)', name, concat_ws(', ',
      'PROVIDER = ' || CASE collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
      'LC_COLLATE = ' || quote_literal(collcollate), 'LC_CTYPE = ' || quote_literal(collctype),
      'LOCALE = ' || quote_literal(coalesce(to_jsonb(c) ->> 'colllocale', to_jsonb(c) ->> 'colliculocale')),
      'RULES = ' || quote_literal(collicurules), 'DETERMINISTIC = ' || collisdeterministic))]
  FROM reference JOIN pg_collation c ON oid = CASE catalog WHEN 'pg_collation' THEN to_regcollation(name) END

  UNION ALL SELECT phase, position, 'TEXT SEARCH DICTIONARY ' || name, catalog, d.oid, dictowner, ARRAY[
    format('CREATE TEXT SEARCH DICTIONARY %s (TEMPLATE = %s.%I%s)', name, tmplnamespace::regnamespace, tmplname,
      ', ' || dictinitoption)]
  FROM reference JOIN pg_ts_dict d ON catalog = 'pg_ts_dict'
    AND name = format('%s.%I', dictnamespace::regnamespace, dictname)
  JOIN pg_ts_template t ON t.oid = dicttemplate

  UNION ALL SELECT phase, position, 'TEXT SEARCH CONFIGURATION ' || name, catalog, c.oid, cfgowner,
    format('CREATE TEXT SEARCH CONFIGURATION %s (PARSER = %s.%I)', name, prsnamespace::regnamespace, prsname) || ARRAY(
      SELECT format('ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s', name, alias,
        string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno))
      FROM pg_ts_config_map JOIN ts_token_type(cfgparser) ON tokid = maptokentype WHERE mapcfg = c.oid
      GROUP BY alias ORDER BY alias COLLATE "C")
  FROM reference JOIN pg_ts_config c ON catalog = 'pg_ts_config'
    AND name = format('%s.%I', cfgnamespace::regnamespace, cfgname)
  JOIN pg_ts_parser p ON p.oid = cfgparser
)
SELECT object || jsonb_build_object('Phase', phase) FROM (
  SELECT phase, position, 0 AS rank, jsonb_build_object('Name', identified.type || ' ' || identified.identity,
    'Definition', CASE WHEN catalog = 'pg_proc' THEN statements[1]
      WHEN statement.oid NOT IN (SELECT oid FROM user_type WHERE typtype IN ('e', 'd')) THEN statements::text
      ELSE (SELECT concat_ws(' ', format_type(typbasetype, typtypmod), nullif(typcollation, 0)::regcollation)
        FROM user_type WHERE user_type.oid = statement.oid AND typtype = 'd') END,
    'Create', statements || CASE WHEN catalog = 'pg_type' AND NOT $2 AND NOT has_type_privilege('public', oid, 'USAGE')
      THEN ARRAY[format('REVOKE ALL ON %s FROM PUBLIC', address)] END,
    'Address', address, 'Comment', obj_description(oid, catalog), 'Owner', pg_get_userbyid(owner),
    'NeedsOwner', (SELECT prosecdef FROM pg_proc WHERE catalog = 'pg_proc' AND pg_proc.oid = statement.oid))
      || coalesce(
    (SELECT jsonb_build_object('Expressions', ARRAY[pg_get_function_sqlbody(p.oid)], 'Signature', format(
        '%s "{scratch schema}".%I(%s)%s', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, proname,
        pg_get_function_arguments(p.oid), ' RETURNS ' || pg_get_function_result(p.oid)))
      FROM pg_proc p WHERE catalog = 'pg_proc' AND p.oid = statement.oid AND prosqlbody IS NOT NULL),
    '{}') AS object
  FROM statement, pg_identify_object(catalog::regclass, oid, 0) identified

  UNION ALL SELECT phase, position, 0, jsonb_build_object('Name', 'schema ' || name, 'Address', 'SCHEMA ' || name,
    'Create', ARRAY['CREATE SCHEMA ' || name], 'Owner', pg_get_userbyid(nspowner))
  FROM reference JOIN pg_namespace ON oid = CASE catalog WHEN 'pg_namespace' THEN to_regnamespace(name) END

  UNION ALL SELECT phase, position, 0, jsonb_build_object('Name', 'extension ' || name,
    'Definition', extnamespace::regnamespace::text,
    'Create', ARRAY[format('CREATE EXTENSION %s SCHEMA %s', name, extnamespace::regnamespace)])
  FROM reference JOIN pg_extension ON catalog = 'pg_extension' AND name = quote_ident(extname)

  UNION ALL SELECT phase, position, rank, jsonb_build_object('Name', format('value %L of type %s', enumlabel, name),
    'IsPart', true, 'Definition', previous, 'Create', ARRAY[coalesce(addition || ' AFTER ' || quote_literal(previous),
      -- The source's second value may be new too, so the first one goes before whichever is first there.
      'DO ' || quote_literal(format('BEGIN EXECUTE concat(%L, (SELECT '' BEFORE '' || quote_literal(enumlabel) FROM pg_enum '
        'WHERE enumtypid = %L::regtype ORDER BY enumsortorder LIMIT 1)); END', addition, name)))])
  FROM user_type t, LATERAL (
    SELECT enumlabel, row_number() OVER labels, lag(enumlabel) OVER labels
    FROM pg_enum WHERE enumtypid = t.oid WINDOW labels AS (ORDER BY enumsortorder)) label(enumlabel, rank, previous),
    format('ALTER TYPE %s ADD VALUE IF NOT EXISTS %L', name, enumlabel) addition

  UNION ALL SELECT phase, position, 1, jsonb_build_object('Name', kind || ' of type ' || name, 'Definition', clause,
    'Create', ARRAY[format('ALTER DOMAIN %s %s', name, clause)],
    'Expressions', regexp_match(clause, '^SET DEFAULT (.*)$'))
  FROM user_type, LATERAL (VALUES ('DEFAULT', coalesce('SET DEFAULT ' || pg_get_expr(typdefaultbin, 0), 'DROP DEFAULT')),
    ('NOT NULL', CASE WHEN typnotnull THEN 'SET' ELSE 'DROP' END || ' NOT NULL')) property(kind, clause) WHERE typtype = 'd'

  UNION ALL SELECT phase, position, 0, jsonb_build_object('Name', lower(kind) || ' ' || name, 'Definition', definition,
    'Create', ARRAY[definition], 'Drop', format('DROP %s %s', kind, name), 'Address', kind || ' ' || name,
    'Comment', obj_description(oid, catalog))
  FROM reference, LATERAL (
    SELECT 'CAST', oid, format('CREATE CAST %s %s%s', name,
      CASE castmethod WHEN 'f' THEN 'WITH FUNCTION ' || castfunc::regprocedure WHEN 'i' THEN 'WITH INOUT' ELSE 'WITHOUT FUNCTION' END,
      CASE castcontext WHEN 'i' THEN ' AS IMPLICIT' WHEN 'a' THEN ' AS ASSIGNMENT' END)
    FROM pg_cast WHERE catalog = 'pg_cast' AND oid >= 16384
    UNION ALL SELECT 'OPERATOR', oid, format('CREATE OPERATOR %s.%s (%s)', oprnamespace::regnamespace, oprname, concat_ws(', ',
      'FUNCTION = ' || oprcode, 'LEFTARG = ' || nullif(oprleft, 0)::regtype, 'RIGHTARG = ' || oprright::regtype))
    FROM pg_operator WHERE catalog = 'pg_operator' AND oid >= 16384 AND oprcode <> 0
  ) entry(kind, oid, definition) WHERE (pg_identify_object(catalog::regclass, oid, 0)).identity = name

  -- A domain's constraint can call a function that takes the domain, so these have no position and come last.
  UNION ALL SELECT CASE WHEN convalidated THEN phase ELSE 'cutover' END, NULL, 0, jsonb_build_object(
    'Name', format('constraint "%s" of type %s', conname, name),
    'Definition', regexp_replace(pg_get_constraintdef(c.oid), ' NOT VALID$', ''),
    'Create', ARRAY[format('ALTER DOMAIN %s ADD CONSTRAINT %I %s', name, conname, pg_get_constraintdef(c.oid))],
    'Drop', format('ALTER DOMAIN %s DROP CONSTRAINT %I', name, conname),
    'Address', format('CONSTRAINT %I ON DOMAIN %s', conname, name), 'Comment', obj_description(c.oid, 'pg_constraint'),
    'Expressions', ARRAY[pg_get_expr(conbin, 0)],
    'Scope', format('(SELECT NULL::%s) domain(value)', format_type(typbasetype, typtypmod)))
  FROM user_type t JOIN pg_constraint c ON contypid = t.oid AND contype = 'c'
) objects ORDER BY position, rank
