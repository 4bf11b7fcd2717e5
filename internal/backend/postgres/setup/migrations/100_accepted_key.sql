-- The primary key of each table or partition with rows of its own, at the last follow_keys(). constraint_oid is 0 for none.
CREATE TABLE IF NOT EXISTS {meta}.accepted_key (leaf oid PRIMARY KEY, constraint_oid oid NOT NULL);
