-- The definitions that the other queries share. The group has the tables $2 of the schema $1, of which $3 are co-located.
-- $4 is the metadata schema. The numbers of events are those of route.Event.
WITH RECURSIVE colocated(oid, root) AS (
  SELECT oid, relname FROM pg_class
  WHERE relname = ANY ($3::text[]) AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1::text)
  UNION SELECT inhrelid, root FROM colocated JOIN pg_inherits ON inhparent = oid),
schemas AS (SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^pg_(toast|temp)'),
-- The tables of the group, their parts, what those depend on, and the rest of any extension among them.
members(class, object) AS (
  SELECT 'pg_class'::regclass::oid, oid FROM pg_class
  WHERE relname = ANY ($2::text[]) AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1::text)
  UNION SELECT related.* FROM members, LATERAL (
    SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, object) AND deptype IN ('a', 'i', 'e')
    UNION ALL SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (class, object)
      AND (refclassid <> 'pg_class'::regclass OR (SELECT relkind FROM pg_class WHERE oid = refobjid) = 'S')) related),
-- The roles to which each policy of the group with a subquery or a call applies, or does not.
policy_roles AS (
  SELECT p.oid AS policy, polrelid, rolname, NOT relrowsecurity OR rolsuper OR rolbypassrls
    OR NOT relforcerowsecurity AND pg_has_role(r.oid, relowner, 'USAGE')
    OR NOT EXISTS (SELECT FROM unnest(polroles) target WHERE CASE target WHEN 0 THEN true ELSE pg_has_role(r.oid, target, 'USAGE') END)
    AS is_exempt
  FROM pg_policy p JOIN pg_class c ON c.oid = polrelid, pg_roles r
  WHERE polrelid IN (SELECT object FROM members WHERE class = 'pg_class'::regclass)
    AND concat(polqual, polwithcheck) ~ ':relid |(funcid|resulttype) [0-9]{5}'),
trigger_events(event, mask) AS (VALUES (2, 4), (3, 16), (4, 8 | 32)),
-- The code of the co-located tables, without tablesplit's own triggers and the expressions of built-in functions alone.
table_code(id, relation, name, events, tree, is_policy, trigger) AS (
  SELECT concat_ws(' ', 'code', tableoid, oid, xmin), tgrelid, format('trigger "%s"', tgname),
    ARRAY(SELECT event FROM trigger_events WHERE tgtype & mask & ~32 <> 0), ':funcid ' || tgfoid, false, oid
  FROM pg_trigger WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgfoid >= 16384 AND tgtype & 28 <> 0
    AND tgrelid IN (SELECT oid FROM colocated)
    AND tgname !~ '^[!~]?tablesplit_|^~(fill|correct|pass_inserted|pass_updated|mark|mark_deleted)_shard_key$'
    AND NOT EXISTS (SELECT FROM pg_trigger parent WHERE parent.oid = pg_trigger.tgparentid AND parent.tgenabled <> 'D')
  UNION ALL SELECT concat_ws(' ', 'code', class, object, version, part), relation, name, events, tree, is_policy, NULL FROM (
    SELECT p.tableoid, p.oid, p.xmin, 'using', polrelid, format('policy "%s"', polname),
      CASE polcmd WHEN 'w' THEN '{3}' WHEN 'd' THEN '{4}' ELSE '{1}'::int[] END, polqual::text, true
      FROM pg_policy p JOIN pg_class c ON c.oid = polrelid WHERE relrowsecurity
    UNION ALL SELECT p.tableoid, p.oid, p.xmin, 'check', polrelid, format('policy "%s"', polname),
      CASE polcmd WHEN 'a' THEN '{2}' WHEN 'w' THEN '{3}' ELSE '{2,3}'::int[] END, polwithcheck::text, true
      FROM pg_policy p JOIN pg_class c ON c.oid = polrelid WHERE relrowsecurity
    UNION ALL SELECT d.tableoid, d.oid, d.xmin, NULL, adrelid, format('the default of column "%s"', attname),
      CASE attgenerated WHEN '' THEN '{2}' ELSE '{2,3}'::int[] END, adbin::text, false
      FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attinhcount = 0
    UNION ALL SELECT tableoid, oid, xmin, NULL, conrelid, format('constraint "%s"', conname), '{2,3}', conbin::text, false
      FROM pg_constraint WHERE contype = 'c' AND coninhcount = 0
    UNION ALL SELECT tableoid, oid, xmin, 'when', tgrelid, format('the condition of trigger "%s"', tgname),
      ARRAY(SELECT event FROM trigger_events WHERE tgtype & mask <> 0), tgqual::text, false
      FROM pg_trigger WHERE tgenabled <> 'D' AND tgparentid = 0 AND tgname !~ '^[!~]?tablesplit_'
    UNION ALL SELECT attrelid, atttypid, a.xmin, attnum::text, attrelid, format('the type of column "%s"', attname), '{2,3}',
      ':resulttype ' || atttypid, false
      FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid
      WHERE attnum > 0 AND attinhcount = 0 AND atttypid >= 16384 AND (typtype IN ('d', 'c') OR typcategory = 'A')
  ) expressions(class, object, version, part, relation, name, events, tree, is_policy)
  WHERE relation IN (SELECT oid FROM colocated) AND tree ~ ':relid |(funcid|resulttype) [0-9]{5}')
