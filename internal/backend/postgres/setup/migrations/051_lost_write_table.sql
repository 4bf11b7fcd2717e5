-- The table of the group that a saved write belongs to. It is NULL for the main table.
ALTER TABLE IF EXISTS {meta}.lost_write ADD COLUMN IF NOT EXISTS table_name text;
