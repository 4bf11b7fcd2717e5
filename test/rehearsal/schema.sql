-- An application's schema as it is before the split. Nothing in it is written for tablesplit.
CREATE TYPE order_status AS ENUM ('placed', 'paid', 'shipped');
CREATE TABLE customers (id bigint PRIMARY KEY);
INSERT INTO customers SELECT generate_series(1, 200);

CREATE TABLE orders (
    id bigint GENERATED ALWAYS AS IDENTITY,
    customer_id bigint NOT NULL REFERENCES customers,
    created_at timestamptz NOT NULL DEFAULT now(),
    reference text NOT NULL,
    status order_status NOT NULL DEFAULT 'placed',
    attributes jsonb NOT NULL DEFAULT '{}',
    tags text[],
    quantities integer[] CHECK (cardinality(quantities) < 10),
    legacy_code varchar(8) DEFAULT 'none',
    revision integer NOT NULL DEFAULT 0,
    updated_at timestamptz,
    PRIMARY KEY (id, created_at),
    UNIQUE (reference, created_at)
) PARTITION BY RANGE (created_at);
CREATE TABLE orders_2026_01 PARTITION OF orders FOR VALUES FROM ('2026-01-01 00:00Z') TO ('2026-02-01 00:00Z');
CREATE TABLE orders_2026_02 PARTITION OF orders FOR VALUES FROM ('2026-02-01 00:00Z') TO ('2026-03-01 00:00Z');
CREATE TABLE orders_2026_03 PARTITION OF orders FOR VALUES FROM ('2026-03-01 00:00Z') TO ('2026-04-01 00:00Z');
CREATE INDEX ON orders (customer_id, created_at DESC);
CREATE INDEX ON orders USING gin (tags);

CREATE FUNCTION count_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.revision := OLD.revision + 1;
    NEW.updated_at := clock_timestamp();
    RETURN NEW;
END $$;
CREATE TRIGGER count_revision BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION count_revision();

CREATE TABLE order_notes (
    order_id bigint,
    order_created_at timestamptz,
    note text,
    FOREIGN KEY (order_id, order_created_at) REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE
);
CREATE VIEW open_orders AS SELECT id, customer_id FROM orders WHERE status = 'placed';
GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO application;
