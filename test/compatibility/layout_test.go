package compatibility

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// The first release's greeting has no layout, so the caller has to ask for it.
func TestConnectionToTheFirstReleaseNeedsTheSameSchema(t *testing.T) {
	s := startReleased(t, false)
	for _, isSwapped := range []bool{false, true} {
		routes, definition := *s.admin.Router().Routes(), s.cluster.Config.Schema
		if definition.Columns = slices.Clone(definition.Columns); isSwapped {
			definition.Columns[2], definition.Columns[11] = definition.Columns[11], definition.Columns[2]
		}
		routes.Schema = must(json.Marshal(definition))
		pool := rpc.NewPool(rpc.PoolOptions{Token: must(s.cluster.Config.ReadAdminToken()), AssumesLiveServers: true})
		defer pool.Close()
		pool.SetLayout(routes.ComputeLayout())
		err := pool.Connect(s.ctx, s.cluster.Config.Nodes[0].Address)
		if (err != nil) != isSwapped || isSwapped && !strings.Contains(err.Error(), "another schema") {
			t.Errorf("with swapped columns %t, the connection has error %v", isSwapped, err)
		}
	}
}
