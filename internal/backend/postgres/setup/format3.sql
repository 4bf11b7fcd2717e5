-- A running node of cluster version 3 reads the format version again only when its binding's fingerprint changes, and
-- that covers every domain with a constraint that is not validated. So this domain makes such a node refuse the store.
CREATE DOMAIN {meta}.format_3 AS boolean;
ALTER DOMAIN {meta}.format_3 ADD CHECK (VALUE) NOT VALID;
