-- Selects the foreign keys from a co-located table to any table of the group. It needs group_table(root, shard_key).
-- join_condition is SQL for the aliases child and parent. A condition on the two roots is applied before the last join.
SELECT k.oid, conname::text AS name, conrelid::regclass::text AS child_relation, confrelid::regclass::text AS parent_relation,
  child.root::oid AS child_root, coalesce(pg_partition_root(confrelid), confrelid)::oid AS parent_root,
  child.shard_key AS child_shard_key, coalesce(parent.shard_key, '') AS parent_shard_key, columns.*,
  convalidated AS is_valid, conrelid = child.root AS is_on_root,
  -- The trigger outlasts a split, and the next one may have other shard keys. See fillBody in prepare/triggers.go.
  EXISTS (SELECT FROM pg_trigger JOIN pg_proc fill ON fill.oid = tgfoid WHERE tgrelid = conrelid AND tgname = '~fill_shard_key'
    AND tgargs = convert_to(conname::text, getdatabaseencoding()) || '\x00'::bytea
    AND strpos(prosrc, format('SELECT parent."%s" INTO NEW."%s" ', replace(parent.shard_key, '"', '""'),
      replace(child.shard_key, '"', '""'))) > 0) AS fills_shard_key
FROM group_table child, group_table parent, pg_constraint k, LATERAL (
  SELECT array_agg(own.attname::text ORDER BY position) AS child_columns,
    array_agg(referenced.attname::text ORDER BY position) AS parent_columns,
    string_agg(format('parent.%I OPERATOR(%s.%s) child.%I', referenced.attname, oprnamespace::regnamespace, oprname,
      own.attname), ' AND ' ORDER BY position) AS join_condition,
    bool_or(own.attname = child.shard_key AND referenced.attname = parent.shard_key) IS TRUE AS joins_shard_keys,
    NOT bool_and(own.attnotnull) AS is_nullable
  FROM unnest(conkey, confkey, conpfeqop) WITH ORDINALITY pair(own_number, referenced_number, operator, position)
  JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = own_number
  JOIN pg_attribute referenced ON referenced.attrelid = confrelid AND referenced.attnum = referenced_number
  JOIN pg_operator o ON o.oid = operator) columns
WHERE conrelid = ANY(ARRAY(SELECT child.root::oid UNION SELECT relid FROM {child_tree}))
  AND contype = 'f' AND conparentid = 0 AND child.shard_key IS NOT NULL
  AND parent.root = coalesce(pg_partition_root(confrelid), confrelid)
ORDER BY 3, 2
