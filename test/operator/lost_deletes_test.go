package operator

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestCombinedCopySavesACollectedDelete(t *testing.T) {
	s := &recoverySession{session: startSmallSession(t, 1, false)}
	s.cluster.Config.TombstoneAge = 200 * time.Millisecond
	s.require(s.cluster.Config.Save())
	combinedCopy := s.addCombinedCopy(t)
	s.insertRound("first", 50)
	s.runCommands("start", "wait --until ready")
	s.editDisks(backUpDisk, config.RoleSource, config.RoleShard)
	must(s.connect(s.cluster.Config).Delete(t.Context(), client.Row{"shipment_id": 1, "account_id": 1}))
	s.runCommands("wait --until caught-up --timeout 60s")
	metadata := combinedCopy.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'")
	s.waitUntil("the combined copy has collected the tombstone", func() bool {
		return combinedCopy.runSQL("SELECT count(deleted_at) FROM "+metadata+".row_version") == "0"
	})
	s.editDisks(restoreDisk, config.RoleSource, config.RoleShard)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireRows(map[string]int{"first": 50})
	s.requireSavedWrites("copy", map[string]int{})
	s.requireSavedWrites("repair_copy", map[string]int{"possible_delete": 1})
}

func TestIndexOfAPostgreSQLSourceSavesACollectedDelete(t *testing.T) {
	session, source, _ := startSessionOnPostgreSQL(t)
	s := &recoverySession{session: session}
	s.cluster.Config.TombstoneAge = 200 * time.Millisecond
	s.require(s.cluster.Config.Save())
	s.require(s.cluster.Stop(t.Context()))
	s.require(s.cluster.Start(t.Context()))
	s.runCommands("start", "wait --until ready")
	s.copySourceServer("", ".backup")
	source.runSQL("UPDATE shipments SET status = 'later' WHERE shipment_id = 2; DELETE FROM shipments WHERE shipment_id = 1")
	s.runCommands("wait --until caught-up --timeout 60s")
	s.waitForIndexCollection()
	s.copySourceServer(".backup", "")
	s.waitForProblemText("has lost acknowledged writes")
	s.waitForIndexedRows("later", 0)
	s.runCommands("wait --until caught-up --timeout 60s")
	s.requireSavedWrites("search", map[string]int{"partial_put later": 1})
	s.requireSavedWrites("repair_search", map[string]int{"possible_delete": 1})
}

var tombstoneGaugePattern = regexp.MustCompile(`(?m)^tablesplit_search_tombstones\S* (\S+)$`)

// waitForIndexCollection returns once no replica of the index has a tombstone.
func (s *recoverySession) waitForIndexCollection() {
	token := must(s.cluster.Config.ReadAdminToken())
	for _, node := range s.cluster.Config.ListNodes(config.RoleSearch) {
		s.waitUntil(node.Name+" has collected the tombstone", func() bool {
			_, text := s.sendRequest(token, "GET", s.cluster.Config.GetHTTPURL(&node)+"/metrics", "")
			gauges := tombstoneGaugePattern.FindAllStringSubmatch(text, -1)
			return len(gauges) > 0 && !slices.ContainsFunc(gauges, func(gauge []string) bool { return gauge[1] != "0" })
		})
	}
}
