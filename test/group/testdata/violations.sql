-- Names each invariant that a store breaks. Every transaction of the workload keeps them, and no part of one does.
SELECT coalesce(string_agg(name, ', '), '') FROM (VALUES
  ('an account whose quantity is not that of its items', EXISTS (
    SELECT FROM accounts FULL JOIN (SELECT account_id, sum(quantity) FROM items GROUP BY account_id) totals ON account_id = id
    WHERE quantity IS DISTINCT FROM coalesce(sum, 0))),
  ('a shipment whose weight is not its event count', EXISTS (
    SELECT FROM shipments FULL JOIN (SELECT shipment_id, count(*) FROM events GROUP BY shipment_id) totals USING (shipment_id)
    WHERE weight_grams IS DISTINCT FROM count)),
  ('a shipment without its carrier', EXISTS (
    SELECT FROM shipments WHERE NOT EXISTS (SELECT FROM carriers WHERE code = carrier))),
  ('an item without its shipment', EXISTS (
    SELECT FROM items WHERE NOT EXISTS (SELECT FROM shipments WHERE shipment_id = items.shipment_id))),
  ('a label without its item', EXISTS (SELECT FROM labels WHERE NOT EXISTS (SELECT FROM items WHERE id = item_id)))
) checks(name, is_violated) WHERE is_violated
