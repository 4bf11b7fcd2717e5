package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/pgroute"
)

func TestWriterSettingDoesNotAdmitARowOfAnotherShard(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+"; GRANT ALL ON shipments TO "+role).start()
	s.handOff(true)
	client, metadata := s.connect(replaceUser(s.shardURLs[0], role)), s.getMetadata()
	insert := fmt.Sprintf("SET LOCAL tablesplit.writer = on; INSERT INTO shipments VALUES (999, %d)", findShardKey(1, 0))
	s.assertSQLState(client, insert, pgroute.CodeWrongSide)

	// This is the trigger of an earlier release.
	s.exec(s.shards[0], fmt.Sprintf(`CREATE OR REPLACE TRIGGER tablesplit_insert AFTER INSERT ON shipments FOR EACH ROW
		WHEN (current_setting('tablesplit.writer', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION %[1]s.check_row();
		ALTER TABLE shipments ENABLE ALWAYS TRIGGER tablesplit_insert; SELECT %[1]s.upgrade_fence()`, metadata))
	s.assertSQLState(client, insert, pgroute.CodeWrongSide)
}
