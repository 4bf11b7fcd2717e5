-- See capture/rewind.sql, which creates the table in a new store.
ALTER TABLE IF EXISTS {meta}.reader_reservation SET UNLOGGED;
