-- The other tables of the group, with the children of the preloaded shipments. See groupWriter.
SET LOCAL search_path = {schema};
CREATE TABLE carriers (id bigint PRIMARY KEY, revision bigint NOT NULL DEFAULT 0, terms text);
CREATE TABLE accounts (id bigint PRIMARY KEY, shipment_count bigint NOT NULL DEFAULT 0);
CREATE TABLE items (id bigserial PRIMARY KEY, shipment_id bigint NOT NULL, account_id bigint NOT NULL,
  updated_at timestamptz NOT NULL, write_count int NOT NULL DEFAULT 1);
CREATE TABLE labels (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), item_id bigint NOT NULL, account_id bigint NOT NULL,
  updated_at timestamptz NOT NULL);
CREATE TABLE events (id bigserial, is_latest boolean DEFAULT true, shipment_id bigint NOT NULL, account_id bigint NOT NULL,
  updated_at timestamptz NOT NULL, carrier_id bigint NOT NULL, payload text, PRIMARY KEY (id, is_latest))
  PARTITION BY LIST (is_latest);
-- The log omits these values from an update that does not change them.
ALTER TABLE carriers ALTER terms SET STORAGE EXTERNAL;
ALTER TABLE events ALTER payload SET STORAGE EXTERNAL;
CREATE TABLE latest_events PARTITION OF events FOR VALUES IN (true);
CREATE TABLE earlier_events PARTITION OF events FOR VALUES IN (false);

INSERT INTO carriers VALUES (0, 0, repeat('terms', 1000));
INSERT INTO accounts SELECT id, count(account_id)
  FROM generate_series(1, {account_count}) id LEFT JOIN shipments ON account_id = id GROUP BY id;
INSERT INTO items (shipment_id, account_id, updated_at)
  SELECT shipment_id, account_id, updated_at FROM shipments, generate_series(0, shipment_id % {max_item_count});
INSERT INTO labels (item_id, account_id, updated_at) SELECT id, account_id, updated_at FROM items;
INSERT INTO events (shipment_id, account_id, updated_at, carrier_id)
  SELECT shipment_id, account_id, updated_at, 0 FROM shipments;

CREATE INDEX ON items (shipment_id);
CREATE INDEX ON labels (item_id);
CREATE INDEX ON events (shipment_id);
ALTER TABLE shipments ADD CONSTRAINT shipment_account FOREIGN KEY (account_id) REFERENCES accounts;
ALTER TABLE items ADD CONSTRAINT item_shipment FOREIGN KEY (shipment_id, account_id) REFERENCES shipments ON DELETE CASCADE;
ALTER TABLE labels ADD CONSTRAINT label_item FOREIGN KEY (item_id) REFERENCES items ON DELETE CASCADE;
ALTER TABLE events ADD CONSTRAINT event_shipment FOREIGN KEY (shipment_id, account_id) REFERENCES shipments ON DELETE CASCADE,
  ADD CONSTRAINT event_carrier FOREIGN KEY (carrier_id) REFERENCES carriers;
ANALYZE carriers, accounts, items, labels, events;
