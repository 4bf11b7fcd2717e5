-- Selects the Problems of a server. $1 is true for a store with a log, and $2 and $3 are the texts of unlimitedWAL.
SELECT is_blocking, message, fix FROM (VALUES
  (current_setting('server_version_num')::int < 160000, true,
    'the server has version ' || current_setting('server_version'),
    'upgrade to PostgreSQL 16 or later'),
  (current_setting('server_encoding') = 'SQL_ASCII', false,
    'the database has encoding SQL_ASCII, and text that is not UTF-8 stops the copy or the stream',
    'give the application client_encoding UTF8; correct such a row, and call resume_stream() in the metadata schema'),
  (current_setting('fsync') = 'off', false, 'fsync is off, so a power loss can lose acknowledged writes',
    'ALTER SYSTEM SET fsync = on; SELECT pg_reload_conf()'),
  (NOT has_database_privilege(current_database(), 'CREATE'), true, 'the role cannot create the metadata schema',
    format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)),
  (NOT has_parameter_privilege('session_replication_role', 'SET'), true,
    'the role cannot skip triggers for replicated rows',
    format('GRANT SET ON PARAMETER session_replication_role TO %I', current_user)),
  ($1 AND current_setting('wal_level') <> 'logical', true, 'wal_level is ' || current_setting('wal_level'),
    'ALTER SYSTEM SET wal_level = logical; then restart the server'),
  ($1 AND current_setting('max_slot_wal_keep_size') = '-1', true, $2::text, $3::text),
  ($1 AND current_setting('synchronous_standby_names') LIKE '%*%', true,
    'synchronous_standby_names has *, which would make commits wait for the splitter',
    'ALTER SYSTEM SET synchronous_standby_names to the names of the standbys')
) AS problem(is_present, is_blocking, message, fix) WHERE is_present

UNION ALL SELECT false,
  format('publication %I is FOR ALL TABLES, so it gets the tables that start adds, and a subscriber that lacks them stops', pubname),
  'create the publication again with a list of tables or schemas, unless its subscribers ignore unknown tables'
FROM pg_publication WHERE puballtables
