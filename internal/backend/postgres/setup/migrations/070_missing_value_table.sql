-- See migrate/migration.sql, which creates the table in a new store.
ALTER TABLE IF EXISTS {meta}.missing_value ADD table_number int NOT NULL DEFAULT 0,
  DROP CONSTRAINT missing_value_pkey, ADD PRIMARY KEY (table_number, attnum);
