-- Follows the partitions of the tables. The script is idempotent, and does nothing for a plain table.
--
-- The log has the changes of every partition, from the moment that it becomes one. It has no record of the rows that a
-- partition brings when it is attached, or takes away when it is detached or dropped. Those need a repair (R8).

-- Returns the partitions that may have had rows when they got one of links. CREATE TABLE ... PARTITION OF writes the
-- catalog rows of the system columns and of the others in one command, and ATTACH PARTITION updates only the others.
CREATE OR REPLACE FUNCTION {meta}.list_attached_leaves(links text[]) RETURNS SETOF regclass LANGUAGE sql AS $body$
  SELECT leaf.relation FROM {meta}.list_relations() leaf WHERE EXISTS (
      SELECT FROM {meta}.list_relations() added WHERE added.relation = ANY(leaf.path) AND added.link = ANY(links)
        AND NOT EXISTS (SELECT FROM pg_attribute hidden JOIN pg_attribute declared USING (attrelid)
          WHERE attrelid = added.relation AND hidden.attnum = -1 AND declared.attnum > 0
            AND hidden.xmin = declared.xmin AND hidden.cmin = declared.cmin))
    AND pg_relation_size(leaf.relation) > 0
$body$;

-- Reports whether a partition has a row of a shard that this table does not own, and that no stream has written.
-- key_expressions has, in the order of list_tables(), SQL for the encoded key of the row named stored.
DROP FUNCTION IF EXISTS {meta}.has_foreign_rows(regclass, text), {meta}.follow_partitions(text);
CREATE OR REPLACE FUNCTION {meta}.has_foreign_rows(leaf regclass, key_expressions text[]) RETURNS boolean
LANGUAGE plpgsql AS $body$
DECLARE
  other_shards int[] := ARRAY(SELECT generate_series(0, {shard_count} - 1) EXCEPT SELECT shard FROM {meta}.ownership WHERE is_owner);
  has_rows boolean := false;
  member record;
BEGIN
  SELECT * INTO STRICT member FROM {meta}.list_tables() WHERE root = pg_partition_root(leaf);
  IF other_shards <> '{}' THEN
    EXECUTE format('SELECT EXISTS (SELECT FROM %s stored WHERE {meta}.compute_shard({format_key}(%I)::text) = ANY($1)
        AND NOT EXISTS (SELECT FROM {meta}.row_version v WHERE v.key = %s AND v.xmin = stored.xmin
          AND v.xmin <> ALL(ARRAY(SELECT xmin FROM {meta}.restore_marker))))',
      leaf, member.shard_key, key_expressions[member.table_number + 1]) INTO has_rows USING other_shards;
  END IF;
  RETURN has_rows;
END
$body$;

-- Returns the partitions whose updates and deletes the log lacks. One that is empty may have had rows if it was vacuumed.
CREATE OR REPLACE FUNCTION {meta}.list_unpublished_leaves() RETURNS TABLE (leaf regclass, is_used boolean)
LANGUAGE sql AS $body$
  SELECT relation, pg_relation_size(relation) > 0 OR reltuples >= 0
  FROM pg_publication p, {meta}.list_relations() JOIN pg_class c ON c.oid = relation
  WHERE pubname = '{meta}_leaves' AND relkind = 'r' AND relpersistence = 'p'
    AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = relation)
$body$;

-- Makes the second publication, if there is one, list the partitions that have their replica identity.
-- Reports whether the log may lack a change of one that it added.
CREATE OR REPLACE FUNCTION {meta}.publish_partitions() RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '200ms' AS $body$
DECLARE
  target record;
  lacks_changes boolean := false;
BEGIN
  PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE') WHERE EXISTS (SELECT FROM {meta}.list_unpublished_leaves());
  FOR target IN SELECT leaf, is_used FROM {meta}.list_unpublished_leaves() JOIN pg_class ON oid = leaf
    WHERE relreplident = 'f'
  LOOP
    EXECUTE format('ALTER PUBLICATION {meta}_leaves ADD TABLE %s', target.leaf);
    lacks_changes := lacks_changes OR target.is_used;
  END LOOP;
  FOR target IN SELECT prrelid::regclass AS detached FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE pubname = '{meta}_leaves' AND prrelid NOT IN (SELECT relation FROM {meta}.list_relations())
  LOOP
    EXECUTE format('ALTER PUBLICATION {meta}_leaves DROP TABLE %s', target.detached);
  END LOOP;
  RETURN lacks_changes;
END
$body$;

-- The file, as of its last repair, of each partition that guard_partitions() cannot guard because another role owns it.
CREATE TABLE IF NOT EXISTS {meta}.repaired_file (leaf oid, file_node oid, PRIMARY KEY (leaf, file_node));

-- Returns the partitions on which the server allows SET UNLOGGED. One that has its first file has always been logged.
CREATE OR REPLACE FUNCTION {meta}.list_unguarded_leaves() RETURNS TABLE (leaf regclass, is_rewritten boolean)
LANGUAGE sql AS $body$
  SELECT relation, relfilenode <> c.oid AND (c.oid, relfilenode) NOT IN (TABLE {meta}.repaired_file)
  FROM {meta}.list_relations() JOIN pg_class c ON c.oid = relation
  WHERE link <> 'root' AND relkind = 'r' AND relpersistence = 'p' AND NOT EXISTS (
    SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = '{meta}_logged' AND prrelid = relation)
$body$;

-- Neither the log nor the catalog shows what was written between SET UNLOGGED and SET LOGGED. The server refuses that
-- for a table that a publication names, so one that publishes nothing names each partition. A partition that was
-- rewritten before it is added needs a repair. Any other can wait while it is locked, as it is by a vacuum.
CREATE OR REPLACE FUNCTION {meta}.guard_partitions() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  had_guard boolean;
  target record;
  detached regclass[] := ARRAY(SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE pubname = '{meta}_logged' EXCEPT SELECT relation FROM {meta}.list_relations());
BEGIN
  IF detached = '{}' AND NOT EXISTS (SELECT FROM {meta}.list_unguarded_leaves())
    AND (SELECT has_partition_guard FROM {meta}.accepted_storage) THEN
    RETURN;
  END IF;
  EXECUTE (SELECT format('LOCK %s IN ACCESS SHARE MODE', string_agg('ONLY ' || root, ', '))
    FROM {meta}.list_tables() JOIN pg_class ON oid = root WHERE relkind = 'p' OR table_number = 0);
  PERFORM pg_advisory_xact_lock(hashtextextended('{meta}_logged', 0));
  SELECT has_partition_guard INTO had_guard FROM {meta}.accepted_storage;
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '{meta}_logged') THEN
    CREATE PUBLICATION {meta}_logged WITH (publish = '');
  END IF;
  INSERT INTO {meta}.repaired_file SELECT oid, relfilenode FROM {meta}.list_unguarded_leaves() JOIN pg_class ON oid = leaf
    WHERE is_rewritten AND NOT pg_has_role(relowner, 'USAGE') ON CONFLICT DO NOTHING;
  IF FOUND AND had_guard THEN
    UPDATE {meta}.store SET has_unlogged_rows = true WHERE EXISTS (SELECT FROM {meta}.ownership WHERE is_owner);
  END IF;
  FOR target IN SELECT leaf, is_rewritten FROM {meta}.list_unguarded_leaves() JOIN pg_class ON oid = leaf
    WHERE pg_has_role(relowner, 'USAGE')
  LOOP
    BEGIN
      EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE %s', target.leaf, CASE WHEN NOT target.is_rewritten THEN 'NOWAIT' END);
      UPDATE {meta}.store SET has_unlogged_rows = true WHERE had_guard AND EXISTS (SELECT FROM {meta}.ownership WHERE is_owner)
        AND (SELECT relfilenode <> oid FROM pg_class WHERE oid = target.leaf);
      EXECUTE format('ALTER PUBLICATION {meta}_logged ADD TABLE %s', target.leaf);
    EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation OR invalid_parameter_value THEN
      IF target.is_rewritten AND EXISTS (SELECT FROM {meta}.list_unguarded_leaves() WHERE leaf = target.leaf) THEN
        RAISE;
      END IF;
    END;
  END LOOP;
  FOR target IN SELECT unnest(detached) AS leaf LOOP
    BEGIN
      EXECUTE format('LOCK ONLY %1$s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT; ALTER PUBLICATION {meta}_logged DROP TABLE %1$s', target.leaf);
    EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation THEN
    END;
  END LOOP;
  UPDATE {meta}.accepted_storage SET has_partition_guard = true WHERE NOT has_partition_guard;
END
$body$;

-- Reports whether a partition has brought rows or taken them away between two lists of the links of list_relations().
CREATE OR REPLACE FUNCTION {meta}.has_moved_rows(known_links text[], links text[]) RETURNS boolean LANGUAGE plpgsql AS $body$
BEGIN
  RETURN CASE WHEN known_links <> links THEN EXISTS (SELECT unnest(known_links) EXCEPT SELECT unnest(links))
    OR EXISTS (SELECT {meta}.list_attached_leaves(ARRAY(SELECT unnest(links) EXCEPT SELECT unnest(known_links)))) ELSE false END;
END
$body$;

-- A fence promises that the log has every earlier change. It calls this after the writers have ended.
CREATE OR REPLACE FUNCTION {meta}.require_published_partitions() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF {meta}.has_moved_rows((SELECT partition_links FROM {meta}.store), ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation)) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a partition was attached or removed, and the sinks are not repaired yet';
  END IF;
  IF EXISTS (SELECT FROM {meta}.ownership WHERE is_owner) AND EXISTS (SELECT {meta}.list_replaced_keys(ARRAY(SELECT {meta}.list_leaf_keys()))) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a primary key was replaced, and the sinks are not repaired yet';
  END IF;
  IF EXISTS (SELECT FROM {meta}.list_unpublished_leaves() WHERE is_used)
    OR EXISTS (SELECT FROM {meta}.list_unguarded_leaves() WHERE is_rewritten) OR (SELECT has_unlogged_rows FROM {meta}.store) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a new partition has changes that the log lacks';
  END IF;
END
$body$;

-- Takes the present partitions as known.
CREATE OR REPLACE FUNCTION {meta}.accept_partitions(links text[] DEFAULT NULL) RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.store SET partition_links = coalesce(links, ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation))
$body$;

-- Takes the present partitions of one table as known, instead of those with old_links. The caller has locked that table
-- since its follow_partitions(). The partitions of the other tables can have changed.
CREATE OR REPLACE FUNCTION {meta}.accept_table_partitions(root regclass, old_links text[]) RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.store SET partition_links = ARRAY((SELECT unnest(partition_links) EXCEPT ALL SELECT unnest(old_links))
    UNION ALL SELECT link FROM {meta}.list_partition_tree(root))
$body$;

-- Starts the repairs that the partitions' changes need. Returns why the stream cannot continue, or NULL.
-- A change takes effect for the shards that this table owns, and is undone for the others.
CREATE OR REPLACE FUNCTION {meta}.follow_partitions(key_expressions text[]) RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  links text[] := ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation);
  known_links text[];
  attached regclass[];
  is_fenced boolean;
  fault text := coalesce((
    SELECT min(format('has partition %s, which is unlogged or foreign. Detach it, or make it logged', relation))
    FROM {meta}.list_relations() JOIN pg_class ON oid = relation WHERE relpersistence <> 'p' OR relkind = 'f'), (
    -- The reader and the shards take the deferrability of the key from the root.
    SELECT min(format('has partition %s, whose primary key is deferrable although the table''s is not. '
      'Detach it, replace its key with one that is NOT DEFERRABLE, and attach it again', relation))
    FROM {meta}.list_tables(), {meta}.list_partition_tree(root) JOIN pg_index ON indrelid = relation AND indisprimary AND NOT indimmediate
    WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisprimary AND NOT indimmediate)));
BEGIN
  PERFORM {meta}.guard_partitions();
  IF EXISTS (SELECT FROM {meta}.list_unpublished_leaves() WHERE is_used) THEN
    PERFORM {meta}.widen_replica_identity();
  END IF;
  IF EXISTS (SELECT FROM {meta}.store WHERE partition_links = links AND has_unlogged_rows = (fault IS NOT NULL)) THEN
    RETURN fault;
  END IF;
  SELECT partition_links INTO known_links FROM {meta}.store;
  attached := ARRAY(SELECT {meta}.list_attached_leaves(ARRAY(SELECT unnest(links) EXCEPT SELECT unnest(known_links))));
  -- A repair would delete those rows, and the partition may be their only copy.
  fault := coalesce(fault, (SELECT min(format('has partition %s, which was attached with rows of a shard that has '
    'another write side. Detach it, and insert its rows there', leaf))
    FROM unnest(attached) leaf WHERE {meta}.has_foreign_rows(leaf, key_expressions)));
  -- The lock holds off handoff steps, and other calls.
  PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
  IF known_links <> (SELECT partition_links FROM {meta}.store)
    OR links <> ARRAY(SELECT link FROM {meta}.list_relations() ORDER BY relation) THEN
    RETURN {meta}.follow_partitions(key_expressions);
  END IF;
  UPDATE {meta}.store SET has_unlogged_rows = true
    WHERE {meta}.has_moved_rows(known_links, links) OR fault IS NOT NULL;
  -- A sink that has a fence takes it as proof that no row has changed, and would skip the repair. The handoff also
  -- decides whether attached rows are on their write side.
  is_fenced := EXISTS (SELECT FROM {meta}.ownership WHERE fence <> 0);
  IF fault IS NOT NULL OR is_fenced AND (SELECT has_unlogged_rows FROM {meta}.store) THEN
    RETURN fault;
  END IF;
  PERFORM {meta}.accept_partitions(links);
  UPDATE {meta}.store SET has_unlogged_rows = false,
    needs_repair = needs_repair OR EXISTS (SELECT FROM {meta}.ownership WHERE NOT is_owner) WHERE has_unlogged_rows;
  IF FOUND AND EXISTS (SELECT FROM {meta}.ownership WHERE is_owner) THEN
    PERFORM {meta}.drop_slot();
  END IF;
  RETURN NULL;
END
$body$;

-- A statement that names a partition fires only that partition's statement triggers, and a new one inherits none.
-- Until this adds them, the inherited row triggers fence its rows. A detached table loses them again.
CREATE OR REPLACE FUNCTION {meta}.fence_partitions() RETURNS void LANGUAGE plpgsql SET lock_timeout = '200ms' AS $body$
DECLARE
  target record;
  partitioned_tables oid[] := ARRAY(SELECT partrelid FROM {meta}.list_tables() JOIN pg_partitioned_table ON partrelid = root);
BEGIN
  IF partitioned_tables = '{}' THEN
    RETURN;
  END IF;
  -- Bit 0 of tgtype marks a row trigger.
  FOR target IN SELECT tgrelid, relation, tgname,
      replace(pg_get_triggerdef(t.oid), format(' ON %s ', root.identity), format(' ON %s ', relation)) AS definition
    FROM pg_trigger t, {meta}.list_partition_tree(tgrelid), pg_identify_object('pg_class'::regclass, tgrelid, 0) root
    WHERE tgrelid = ANY(partitioned_tables) AND tgname LIKE 'tablesplit\_%' AND tgtype & 1 = 0
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = t.tgname)
  LOOP
    PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE', target.tgrelid);
    EXECUTE format('%s; ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', target.definition, target.relation, target.tgname);
  END LOOP;
  FOR target IN SELECT DISTINCT t.tgrelid::regclass AS relation, t.tgname FROM pg_trigger root
    JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = root.tgfoid AND classid = 'pg_trigger'::regclass
    JOIN pg_trigger t ON t.oid = objid AND t.tgparentid = 0
    WHERE root.tgrelid = ANY(partitioned_tables) AND root.tgname LIKE 'tablesplit\_%'
      AND t.tgrelid <> ALL(ARRAY(SELECT relation::oid FROM {meta}.list_relations()))
  LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', target.tgname, target.relation);
  END LOOP;
END
$body$;
REVOKE ALL ON FUNCTION {meta}.has_foreign_rows, {meta}.accept_partitions, {meta}.accept_table_partitions, {meta}.follow_partitions,
  {meta}.publish_partitions, {meta}.guard_partitions, {meta}.fence_partitions FROM PUBLIC;
