-- Keeps a write side in one database. See database.go. The script is idempotent.

-- Is the same on a standby and in a restored file-system backup, and differs in a restored dump and in a clone.
CREATE OR REPLACE FUNCTION {meta}.get_database_id() RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT format('%s/%s/%s', system_identifier, oid, {meta_literal}) FROM pg_control_system(), pg_database
    WHERE datname = current_database());

-- Returns why this database must take no writes, or NULL. A copy may take over from a database that was released, or
-- that its own server has dropped.
CREATE OR REPLACE FUNCTION {meta}.find_database_conflict() RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT CASE
    WHEN released_id = current_id THEN 'this database was closed by close_database()'
    WHEN database_id IN (current_id, released_id) OR EXISTS (SELECT FROM {meta}.flag WHERE name = 'retired') THEN NULL
    WHEN split_part(database_id, '/', 1) = split_part(current_id, '/', 1)
      AND NOT EXISTS (SELECT FROM pg_database WHERE oid::text = split_part(database_id, '/', 2)) THEN NULL
    ELSE format('this database is not the table''s own, %s, which may still take writes. To give that one up, stop its '
      'writers, and run SELECT %s.replace_database() here', coalesce(nullif(address, ''), database_id), {meta_literal})
    END FROM {meta}.database_identity, {meta}.get_database_id() current_id);

-- Raises the result of find_database_conflict(), if there is one.
CREATE OR REPLACE FUNCTION {meta}.check_database() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  conflict text := {meta}.find_database_conflict();
BEGIN
  IF conflict IS NOT NULL THEN
    RAISE 'table % takes no writes: %', {table_literal}, conflict USING ERRCODE = 'TS002';
  END IF;
END
$body$;

-- Makes this database the table's own, unless check_database() fails.
CREATE OR REPLACE FUNCTION {meta}.accept_database() RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.check_database() FROM (SELECT FROM {meta}.database_identity FOR UPDATE) locked;
  -- A position in the WAL of another server could look like one in a slot of this server.
  SELECT {meta}.drop_slot() FROM {meta}.database_identity WHERE database_id <> {meta}.get_database_id();
  UPDATE {meta}.database_identity SET database_id = {meta}.get_database_id(), generation = generation + 1, address = '',
    released_id = NULL WHERE database_id <> {meta}.get_database_id();
$body$;

-- The operator's fence of this database. A dump that is taken afterwards has every write, and proves the fence.
CREATE OR REPLACE FUNCTION {meta}.close_database() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  -- This precedes every write, because the holder may be creating a slot, which waits for writing transactions.
  PERFORM pg_advisory_xact_lock({lock_class}, {slot_lock});
  PERFORM {meta}.install_fence();
  PERFORM {meta}.drain_reference_writers();
  PERFORM {meta}.drain_writers(NULL);
  UPDATE {meta}.database_identity SET released_id = {meta}.get_database_id();
  UPDATE {meta}.ownership SET confirmed_incarnation = '';
  PERFORM {meta}.drop_slot();
END
$body$;

-- The operator's consent that this database takes over, whatever the previous one still has. It also reverses close_database().
CREATE OR REPLACE FUNCTION {meta}.replace_database() RETURNS void LANGUAGE sql AS $body$
  UPDATE {meta}.database_identity SET released_id = nullif(database_id, {meta}.get_database_id())
$body$;

REVOKE ALL ON FUNCTION {meta}.get_database_id, {meta}.find_database_conflict, {meta}.check_database, {meta}.accept_database,
  {meta}.close_database, {meta}.replace_database FROM PUBLIC;
