-- Which database this metadata belongs to. A dump or a clone carries the row into another one. See recovery/database.go.
CREATE TABLE {meta}.database_identity (
  is_singleton boolean PRIMARY KEY DEFAULT true,
  -- The result of get_database_id() at the last confirmation.
  database_id text NOT NULL,
  -- Rises each time that database_id changes.
  generation int8 NOT NULL DEFAULT 1,
  -- The hosts and the name under which tablesplit reached that database, or ''.
  address text NOT NULL DEFAULT '',
  -- The database that close_database() has fenced, or that replace_database() has given up.
  released_id text
);
INSERT INTO {meta}.database_identity (database_id)
  SELECT format('%s/%s/%s', system_identifier, oid, {meta_literal}) FROM pg_control_system(), pg_database
  WHERE datname = current_database() AND {has_log};
