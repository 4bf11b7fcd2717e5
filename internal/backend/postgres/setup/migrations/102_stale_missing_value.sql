-- An earlier dump that is restored in place leaves the table of the later history.
DROP TABLE IF EXISTS {meta}.accepted_catalog;
-- A restored dump has left the values of columns that it renumbered. The next added column must not get one.
DO $body$ BEGIN
  IF to_regclass('{meta}.missing_value') IS NOT NULL THEN
    DELETE FROM {meta}.missing_value stored
      USING (VALUES {group_tables}) given(table_number, quoted_name)
      WHERE stored.table_number = given.table_number
        AND stored.attnum > (SELECT max(attnum) FROM pg_attribute WHERE attrelid = to_regclass(quoted_name));
  END IF;
END $body$;
