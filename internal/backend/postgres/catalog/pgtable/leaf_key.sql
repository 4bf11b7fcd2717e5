-- Selects the key of the partitioned table $1, whose primary keys are on its partitions: the columns of the commonest
-- of those, followed by the columns that decide a row's partition. The result is empty if they may not identify a row.
WITH tree AS (SELECT relid FROM {partition_tree}), leaf_key(names) AS (
  SELECT ARRAY(SELECT attname::text FROM unnest(conkey) WITH ORDINALITY key(attnum, position)
    JOIN pg_attribute USING (attnum) WHERE attrelid = conrelid ORDER BY position)
  FROM tree JOIN pg_constraint ON conrelid = relid AND contype = 'p' AND NOT condeferrable
  GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 1
), key(names) AS (
  SELECT names || ARRAY(SELECT DISTINCT attname::text COLLATE "C" FROM tree
    JOIN pg_partitioned_table ON partrelid = relid
    CROSS JOIN unnest(partattrs::int2[]) number LEFT JOIN pg_attribute ON attrelid = relid AND attnum = number
    WHERE (attname::text = ANY(names)) IS NOT TRUE ORDER BY 1) FROM leaf_key)
SELECT coalesce((SELECT names FROM key WHERE cardinality(names) =
  (SELECT count(*) FROM pg_attribute WHERE attrelid = $1 AND attname::text = ANY(names) AND attnotnull)), '{}')
