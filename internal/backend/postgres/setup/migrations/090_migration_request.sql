-- An earlier dump that is restored in place leaves the tables of the later history.
DROP TABLE IF EXISTS {meta}.migration_request, {meta}.write_pause;

-- See migrate/request.go.
CREATE TABLE {meta}.migration_request (transaction_id xid8 PRIMARY KEY, is_started boolean NOT NULL DEFAULT false);

-- See migrate/write_pause.go. transaction_id is the source's transaction, once that is about to commit.
CREATE TABLE {meta}.write_pause (id text PRIMARY KEY, expires_at timestamptz NOT NULL, transaction_id xid8);
