-- Lists the properties of the tables $2 in the schema $1, whose shard keys are $3. See property in migration.go.
WITH tables AS (
  SELECT c.oid, relname, attnum AS shard_key FROM unnest($2::name[], $3::name[]) given(name, key)
  JOIN pg_class c ON relname = name JOIN pg_namespace n ON n.oid = relnamespace AND nspname = $1
  LEFT JOIN pg_attribute ON attrelid = c.oid AND attname = key
), relations AS (
  SELECT oid FROM tables UNION SELECT inhrelid FROM pg_inherits JOIN tables ON inhparent = oid
), columns AS (
  SELECT relname, shard_key, a.*, concat(relname, '.', attname) AS label
  FROM tables JOIN pg_attribute a ON attrelid = oid WHERE attnum > 0 AND NOT attisdropped
)
SELECT 'stay', concat_ws(' ', oid, relname, relnamespace, relpersistence), 'drops, renames or detaches table ' || relname
  FROM relations JOIN pg_class USING (oid)
UNION ALL SELECT 'stay', concat_ws(' ', oid, relfilenode), 'rewrites the rows of table ' || relname
  FROM relations JOIN pg_class USING (oid)
UNION ALL SELECT 'stay', concat_ws(' ', conrelid, conkey), 'changes the primary key of table ' || relname
  FROM tables t JOIN pg_constraint ON conrelid = t.oid AND contype = 'p'
UNION ALL SELECT 'stay', concat_ws(' ', attrelid, attnum, attnotnull), 'changes the shard key ' || label
  FROM columns WHERE attnum = shard_key
UNION ALL SELECT 'stay', concat_ws(' ', tgrelid, tgname, tgenabled), 'changes the trigger ' || tgname
  FROM relations JOIN pg_trigger ON tgrelid = relations.oid WHERE tgname ~ '^[!~]?tablesplit_|^~fill_shard_key'
UNION ALL SELECT 'stay', concat_ws(' ', e.oid, enumlabel), 'renames the enum value ' || enumlabel
  FROM pg_enum e WHERE enumtypid IN (SELECT unnest(ARRAY[oid, typelem, typbasetype]) FROM columns JOIN pg_type ON oid = atttypid)
UNION ALL SELECT 'column', concat_ws(' ', attrelid, attnum),
    concat_ws('/', label, CASE atttypid WHEN 1043 THEN 25 WHEN 1015 THEN 1009 ELSE atttypid END, attcollation, attgenerated)
  FROM columns
UNION ALL SELECT 'name', label, attnum::text FROM columns
UNION ALL SELECT 'appear', concat_ws(' ', attrelid, attnum, relations.sequence), 'gives column ' || label || ' a sequence'
  FROM columns JOIN (
    SELECT objid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid
    UNION SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON d.oid = objid AND classid = 'pg_attrdef'::regclass
  ) relations(sequence, relation, number) ON (relation, number) = (attrelid, attnum)
  JOIN pg_sequence ON seqrelid = sequence WHERE shard_key IS NOT NULL
UNION ALL SELECT 'appear divided', concat_ws(' ', indrelid, indkey, indisunique),
    'adds a unique or exclusion constraint without the shard key to table ' || relname
  FROM tables JOIN pg_index ON indrelid = oid
  WHERE (indisunique OR indisexclusion) AND shard_key <> ALL((indkey::int2[])[0:indnkeyatts - 1])
UNION ALL SELECT 'appear divided', concat_ws(' ', conrelid, conkey, confrelid),
    'adds a foreign key from table ' || relname || ' to a table that the shards lack'
  FROM tables t JOIN pg_constraint ON conrelid = t.oid AND contype = 'f'
  WHERE shard_key IS NOT NULL AND confrelid NOT IN (SELECT oid FROM relations)
