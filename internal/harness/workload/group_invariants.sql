-- Selects the kind, the description and one key of each invariant that a store breaks. Every transaction of groupWriter
-- keeps them, and no part of one does. $1 says whether the store has to enforce the foreign keys, and $2 is its
-- quoted schema.
WITH shipment AS (
  SELECT shipment_id || '/' || account_id AS key, s.account_id AS account, s.updated_at,
    item_count, write_count, item_times, event_count, event_times,
    1 + shipment_id % {max_item_count} AS expected_item_count
  FROM {schema}.shipments s
  FULL JOIN (SELECT shipment_id, account_id, count(*) AS item_count, max(write_count) AS write_count,
      ARRAY[min(updated_at), max(updated_at)] AS item_times
    FROM {schema}.items GROUP BY 1, 2) i USING (shipment_id, account_id)
  FULL JOIN (SELECT shipment_id, account_id, count(*) AS event_count,
      array_agg(updated_at) FILTER (WHERE is_latest) AS event_times
    FROM {schema}.events GROUP BY 1, 2) e USING (shipment_id, account_id)
), label AS (
  SELECT coalesce(items.id, item_id)::text AS key, items.updated_at AS item_time, labels.updated_at
  FROM {schema}.items FULL JOIN {schema}.labels ON item_id = items.id AND labels.account_id = items.account_id
), account AS (
  SELECT coalesce(id, account)::text AS key, shipment_count, coalesce(count, 0) AS actual_count
  FROM {schema}.accounts
  FULL JOIN (SELECT account, count(*) FROM shipment WHERE account IS NOT NULL GROUP BY 1) counts ON account = id
)
SELECT kind, description, key FROM (VALUES
  ('lost_child', 'a shipment that lacks an item', (
    SELECT min(key) FROM shipment WHERE account IS NOT NULL AND coalesce(item_count, 0) < expected_item_count)),
  ('lost_child', 'a shipment that lacks an event', (
    SELECT min(key) FROM shipment WHERE account IS NOT NULL AND coalesce(event_count, 0) < write_count)),
  ('lost_child', 'an item without a label', (SELECT min(key) FROM label WHERE updated_at IS NULL)),
  ('orphan', 'an item or an event without its shipment', (SELECT min(key) FROM shipment WHERE account IS NULL)),
  ('orphan', 'a label without its item', (SELECT min(key) FROM label WHERE item_time IS NULL)),
  ('orphan', 'a shipment without its account', (SELECT min(key) FROM account WHERE shipment_count IS NULL)),
  ('orphan', 'an event without its carrier', (
    SELECT min(carrier_id)::text FROM {schema}.events WHERE NOT EXISTS (SELECT FROM {schema}.carriers WHERE id = carrier_id))),
  ('partial_transaction', 'a shipment with an item or an event of another write', (
    SELECT min(key) FROM shipment WHERE item_times <> ARRAY[updated_at, updated_at] AND account IS NOT NULL
      OR item_count > expected_item_count OR event_count > write_count
      OR event_count = write_count AND account IS NOT NULL AND event_times IS DISTINCT FROM ARRAY[updated_at])),
  ('partial_transaction', 'an item with a label of another write', (SELECT min(key) FROM label WHERE item_time <> updated_at)),
  ('partial_transaction', 'an account with a wrong shipment_count', (
    SELECT min(key) FROM account WHERE shipment_count <> actual_count)),
  ('invalid_foreign_key', 'a foreign key that is missing, not valid or disabled', (
    SELECT min(name) FROM unnest('{shipment_account,item_shipment,label_item,event_shipment,event_carrier}'::text[]) name
    WHERE $1 AND (SELECT bool_and(convalidated AND tgenabled IS DISTINCT FROM 'D')
      FROM pg_constraint c LEFT JOIN pg_trigger ON tgconstraint = c.oid
      WHERE conname = name AND connamespace = $2::text::regnamespace) IS NOT TRUE))
) invariants(kind, description, key) WHERE key IS NOT NULL
