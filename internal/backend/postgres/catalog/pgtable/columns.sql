-- Follows BuildUsedTypes, and selects the Columns of the table with OID $1.
SELECT a.attname::text, format_type(a.atttypid, a.atttypmod), a.atttypid, base.modifier, b.oid, format_type(b.oid, -1),
  CASE b.typtype WHEN 'b' THEN CASE WHEN e.oid IS NULL THEN b.typnamespace::regnamespace::text ELSE 'pg_catalog' END
    ELSE 'pg_catalog' END,
  coalesce(bounds.lower_operator, '>='), coalesce(bounds.upper_operator, '<='),
  t.typarray <> 0 AND b.typarray <> 0 AND b.typcategory <> 'A',
  b.typtype = 'e', e.oid IS NOT NULL, coalesce(nullif(e.typbasetype, 0), e.oid, 0), coalesce(e.typdelim::text, ','),
  -- tsquery rejects its own empty value, and a composite includes the OIDs of its fields' types.
  NOT EXISTS (SELECT FROM used JOIN pg_type part ON part.oid = type WHERE column_name = a.attname
    AND (part.typsend = 0 OR part.typreceive = 0 OR typname IN ('tsquery', 'regconfig')
      OR is_field AND type >= 10000)),
  coalesce((SELECT min(typname::text) FROM used JOIN pg_type part ON part.oid = type
    WHERE column_name = a.attname AND typtype = 'b' AND typname IN ('xml', 'seg')), ''),
  b.oid >= 10000 AND b.typtype = 'b' AND EXISTS (SELECT FROM pg_opclass JOIN pg_am m ON m.oid = opcmethod
    WHERE opcintype = b.oid AND opcdefault AND amname = 'btree'),
  a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
    WHERE conrelid = a.attrelid AND contype = 'n' AND conkey = ARRAY[a.attnum] AND NOT convalidated),
  base.rejects_null,
  t.typtype = 'd' AND EXISTS (SELECT FROM used JOIN pg_constraint ON contypid = type WHERE column_name = a.attname AND NOT convalidated),
  CASE WHEN a.attcollation <> ANY(ARRAY[t.typcollation, b.typcollation])
    THEN a.attcollation::regcollation::text ELSE '' END,
  coalesce(c.collprovider = 'd', false),
  CASE c.collprovider WHEN 'i' THEN false WHEN 'c' THEN c.collcollate IN ('C', 'POSIX')
    WHEN 'd' THEN (SELECT datlocprovider = 'b' OR datlocprovider = 'c' AND datcollate IN ('C', 'POSIX')
      FROM pg_database WHERE datname = current_database())
    ELSE true END,
  coalesce(c.collisdeterministic, true),
  coalesce(pg_get_expr(d.adbin, d.adrelid), ''), a.attgenerated::text, a.attidentity::text,
  coalesce(CASE WHEN a.attidentity <> '' THEN pg_get_serial_sequence(a.attrelid::regclass::text, a.attname) END,
    (SELECT min(s.seqrelid::regclass::text) FROM pg_depend p JOIN pg_sequence s ON s.seqrelid = p.refobjid
      WHERE p.classid = 'pg_attrdef'::regclass AND p.objid = d.oid AND p.refclassid = 'pg_class'::regclass),
    -- Without a default, the application itself calls the sequence that the column owns.
    (SELECT min(s.seqrelid::regclass::text) FROM pg_depend p JOIN pg_sequence s ON s.seqrelid = p.objid
      WHERE d.oid IS NULL AND p.classid = 'pg_class'::regclass AND p.refclassid = p.classid
        AND p.refobjid = a.attrelid AND p.refobjsubid = a.attnum),
    -- An ORM may call one that nothing owns, and that is named after the column, or for an id after the table.
    (SELECT min(s.oid::regclass::text) FROM pg_class r JOIN pg_class s ON s.relnamespace = r.relnamespace
      AND s.relkind = 'S'
        AND s.relname = ANY(ARRAY(SELECT spelling::name FROM unnest(
            '{%s_%s_seq,%s_%s_SEQ,%s_%s_sequence,%s_seq,%s_SEQ,%s_sequence,seq_%s}'::text[]) pattern,
          format(pattern, r.relname, a.attname) spelling WHERE pattern ^@ '%s_%s' OR lower(a.attname) = 'id'
            OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = r.oid AND contype = 'p' AND conkey = ARRAY[a.attnum])
              AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = r.oid AND lower(attname) = 'id')))
      WHERE r.oid = a.attrelid AND d.oid IS NULL AND b.oid = ANY('{int2,int4,int8,numeric}'::regtype[])
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = s.oid
          AND refclassid = classid)
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE refclassid = 'pg_class'::regclass AND refobjid = s.oid AND classid = 'pg_attrdef'::regclass)), '')
FROM pg_attribute a
JOIN pg_type t ON t.oid = a.atttypid
CROSS JOIN LATERAL (
  WITH RECURSIVE chain(type, modifier, rejects_null, depth) AS (
    SELECT a.atttypid, a.atttypmod, false, 0
    UNION ALL SELECT typbasetype, greatest(modifier, typtypmod), rejects_null OR typnotnull OR EXISTS (
        SELECT FROM pg_constraint WHERE contypid = type AND pg_get_constraintdef(oid) LIKE '%IS NOT NULL%'), depth + 1
      FROM chain JOIN pg_type ON pg_type.oid = type WHERE typtype = 'd')
  SELECT * FROM chain ORDER BY depth DESC LIMIT 1) base
JOIN pg_type b ON b.oid = base.type
CROSS JOIN LATERAL (
  SELECT min(oprname::text) FILTER (WHERE amopstrategy = 4), min(oprname::text) FILTER (WHERE amopstrategy = 2)
  FROM pg_opclass JOIN pg_am m ON m.oid = opcmethod
    JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = b.oid AND amoprighttype = b.oid
    JOIN pg_operator o ON o.oid = amopopr
  WHERE opcintype = b.oid AND opcdefault AND amname = 'btree') bounds(lower_operator, upper_operator)
LEFT JOIN pg_type e ON e.oid = b.typelem AND b.typinput = 'array_in'::regproc
LEFT JOIN pg_collation c ON c.oid = a.attcollation
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
WHERE a.attrelid = $1 AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum
