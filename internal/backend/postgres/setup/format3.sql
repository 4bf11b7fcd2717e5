-- A running node of format 1 or 2 reads the format version again only when its binding's fingerprint changes, and that
-- covers every domain with a constraint that is not validated. So this domain makes such a node refuse the store.
CREATE DOMAIN {meta}.format_3 AS boolean;
ALTER DOMAIN {meta}.format_3 ADD CHECK (VALUE) NOT VALID;
