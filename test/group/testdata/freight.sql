-- A group around the default table shipments. The tables differ in size, key and layout.
CREATE TABLE carriers (code text PRIMARY KEY, name text NOT NULL UNIQUE, revision bigint NOT NULL DEFAULT 0, terms text);
ALTER TABLE carriers ALTER terms SET STORAGE EXTERNAL;
CREATE TABLE accounts (id bigint PRIMARY KEY, quantity bigint NOT NULL DEFAULT 0, write_count bigint NOT NULL DEFAULT 0);
ALTER TABLE shipments ADD FOREIGN KEY (account_id) REFERENCES accounts, ADD FOREIGN KEY (carrier) REFERENCES carriers;
CREATE INDEX ON shipments (account_id);
CREATE TABLE items (
  id bigserial PRIMARY KEY, shipment_id bigint NOT NULL, account_id bigint NOT NULL, quantity int NOT NULL, sizes int[],
  FOREIGN KEY (shipment_id, account_id) REFERENCES shipments ON DELETE CASCADE);
CREATE INDEX ON items (shipment_id);
CREATE TABLE events (
  id uuid DEFAULT gen_random_uuid(), kind int, shipment_id bigint NOT NULL, account_id bigint NOT NULL,
  retry_count int NOT NULL DEFAULT 0, payload text, PRIMARY KEY (id, kind),
  FOREIGN KEY (shipment_id, account_id) REFERENCES shipments ON DELETE CASCADE) PARTITION BY LIST (kind);
ALTER TABLE events ALTER payload SET STORAGE EXTERNAL;
CREATE TABLE events_0 PARTITION OF events FOR VALUES IN (0);
CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
CREATE INDEX ON events (shipment_id);
CREATE TABLE labels (
  code text COLLATE "und-x-icu" PRIMARY KEY, item_id bigint NOT NULL REFERENCES items ON DELETE CASCADE,
  account_id bigint NOT NULL);
CREATE INDEX ON labels (item_id);

INSERT INTO carriers SELECT 'c' || n, 'Carrier ' || n, 0, repeat(md5(n::text), 200) FROM generate_series(0, 9) n;
INSERT INTO accounts SELECT generate_series(1, 40);
INSERT INTO shipments (shipment_id, account_id, carrier, weight_grams)
  SELECT n, n % 40 + 1, 'c' || n % 10, 2 FROM generate_series(1, 2000) n;
INSERT INTO items (shipment_id, account_id, quantity, sizes)
  SELECT shipment_id, account_id, n, ARRAY[n, NULL] FROM shipments, generate_series(1, 30) n;
INSERT INTO events (kind, shipment_id, account_id, payload)
  SELECT kind, shipment_id, account_id, CASE WHEN shipment_id % 100 = 0 THEN repeat(md5(shipment_id::text), 200) END
  FROM shipments, generate_series(0, 1) kind;
INSERT INTO labels SELECT (ARRAY['a', 'B', 'é'])[id % 3 + 1] || md5(id::text), id, account_id FROM items WHERE quantity < 3;
UPDATE accounts SET quantity = totals.quantity
  FROM (SELECT account_id, sum(quantity) AS quantity FROM items GROUP BY account_id) totals WHERE account_id = id;
ANALYZE;
