package postgres_test

import (
	"errors"
	"strings"
	"testing"
)

const usedObjectsSetup = shipmentsSetup + `; CREATE SCHEMA rules; CREATE TYPE rules.state AS ENUM ('new');
	CREATE FUNCTION rules.get_state(rules.state) RETURNS rules.state LANGUAGE sql RETURN $1;
	ALTER TABLE shipments ADD lot bigserial, ADD state rules.state; ALTER TABLE shipments ALTER state SET DEFAULT rules.get_state('new');
	GRANT SELECT ON shipments TO pg_monitor; GRANT USAGE ON shipments_lot_seq TO PUBLIC; GRANT USAGE ON SCHEMA rules TO PUBLIC`

func TestShardsFollowAMigrationOfTheGrantsOnUsedObjects(t *testing.T) {
	const revoke = `REVOKE USAGE ON shipments_lot_seq FROM PUBLIC; REVOKE EXECUTE ON FUNCTION rules.get_state FROM PUBLIC;
		REVOKE USAGE ON TYPE rules.state FROM PUBLIC; REVOKE USAGE ON SCHEMA rules, public FROM PUBLIC`
	grant := strings.NewReplacer("REVOKE", "GRANT", "FROM", "TO").Replace(revoke)
	s, cluster := newMigratableSplit(t, usedObjectsSetup)
	assertPrivileges := func(expected string) {
		t.Helper()
		s.assertQuery(s.shards[0], `SELECT concat(has_sequence_privilege(name, 'shipments_lot_seq', 'USAGE'),
			has_function_privilege(name, 'rules.get_state(rules.state)', 'EXECUTE'), has_type_privilege(name, 'rules.state', 'USAGE'),
			has_schema_privilege(name, 'rules', 'USAGE'), has_schema_privilege(name, 'shard_0', 'USAGE'))
			FROM CAST('pg_monitor' AS name) name`, expected)
	}
	s.runMigration(cluster, revoke)
	assertPrivileges("fffff")
	s.handOff(true)
	s.runMigration(cluster, grant)
	assertPrivileges("ttttt")
	// The coordinator starts a migration after a direct REVOKE, and after the GRANT that reverses it.
	for _, step := range [][2]string{{revoke, "fffff"}, {grant, "ttttt"}} {
		if cluster.NewMigrator().HasOutdatedShard(s.ctx) {
			t.Fatal("HasOutdatedShard is true after a migration")
		}
		s.exec(s.source, step[0])
		s.waitUntil(func() error {
			if !cluster.NewMigrator().HasOutdatedShard(s.ctx) {
				return errors.New("HasOutdatedShard is false after " + step[0])
			}
			return nil
		})
		s.runMigration(cluster, "")
		assertPrivileges(step[1])
	}
	s.runMigration(cluster, revoke+", pg_monitor")
	assertPrivileges("fffff")
	s.runMigration(cluster, "CREATE DOMAIN code AS int; REVOKE USAGE ON TYPE code FROM PUBLIC; ALTER TABLE shipments ADD code code")
	s.assertQuery(s.shards[0], "SELECT has_type_privilege('public', 'public.code', 'USAGE')", "false")
}

func TestShardsKeepTheGrantsThatTheSourceStillHas(t *testing.T) {
	s, cluster := newMigratableSplit(t, usedObjectsSetup)
	s.handOff(true)
	s.runMigration(cluster, "ALTER TABLE shipments ALTER state DROP DEFAULT; REVOKE ALL ON shipments FROM pg_monitor")
	s.assertQuery(s.shards[0], "SELECT has_function_privilege('public', 'rules.get_state(rules.state)', 'EXECUTE')", "true")
	s.assertQuery(s.shards[0], "SELECT has_schema_privilege('pg_monitor', 'shard_0', 'USAGE')", "true")
	s.assertQuery(s.shards[0], "SELECT has_schema_privilege('public', 'shard_0', 'USAGE')", "false")
}

func TestMigrationFailsIfAWriteSideKeepsARevokedGrant(t *testing.T) {
	const revoke = "REVOKE USAGE ON shipments_lot_seq FROM PUBLIC"
	s, cluster := newMigratableSplit(t, usedObjectsSetup)
	s.handOff(true)
	s.exec(s.shards[0], `GRANT USAGE ON shipments_lot_seq TO pg_monitor WITH GRANT OPTION;
		SET LOCAL ROLE pg_monitor; GRANT USAGE ON shipments_lot_seq TO PUBLIC`)
	s.alterTables(cluster, revoke)
	s.assertErrorContains(s.buildIndexes(cluster, revoke), "REVOKE USAGE ON SEQUENCE shipments_lot_seq FROM PUBLIC had no effect")
	s.exec(s.shards[0], "SET LOCAL ROLE pg_monitor; "+revoke)
	s.runMigration(cluster, revoke)
}

func TestRepeatedRevokeEndsAnInheritedSchemaGrant(t *testing.T) {
	t.Parallel()
	const grants = "; GRANT SELECT ON shipments TO pg_checkpoint; GRANT USAGE ON SCHEMA public TO pg_checkpoint; "
	for grantee, setup := range map[string]string{
		"PUBLIC":            "",
		"pg_read_all_stats": "REVOKE USAGE ON SCHEMA public FROM PUBLIC; GRANT USAGE ON SCHEMA public TO pg_read_all_stats",
	} {
		t.Run(grantee, func(t *testing.T) {
			revoke := "REVOKE USAGE ON SCHEMA public FROM " + grantee
			s, cluster := newMigratableSplit(t, usedObjectsSetup+grants+setup)
			s.handOff(true)
			s.exec(s.source, revoke)
			s.runMigration(cluster, revoke)
			s.assertQuery(s.shards[0], "SELECT has_schema_privilege('pg_monitor', 'shard_0', 'USAGE')", "false")
			s.assertQuery(s.shards[0], "SELECT has_schema_privilege('pg_checkpoint', 'shard_0', 'USAGE')", "true")
		})
	}
}

func TestDirectRevokeIsFoundIfItRestoresAnEarlierDefinition(t *testing.T) {
	const grant, revoke = "GRANT SELECT ON shipments TO pg_monitor", "REVOKE SELECT ON shipments FROM pg_monitor"
	s, cluster := newMigratableSplit(t, shipmentsSetup+";"+grant+";"+revoke)
	s.handOff(true)
	migrator := cluster.NewMigrator()
	if migrator.HasOutdatedShard(s.ctx) {
		t.Fatal("HasOutdatedShard is true before any change")
	}
	s.runMigration(cluster, grant)
	s.exec(s.source, revoke)
	s.waitUntil(func() error {
		if !migrator.HasOutdatedShard(s.ctx) {
			return errors.New("HasOutdatedShard is false after the REVOKE")
		}
		return nil
	})
}
