package splitter

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

func TestOnlyRowsThatAnUpgradedWriteSideLacksAllowARollback(t *testing.T) {
	extra, missing := verify.Difference{Kind: verify.KindExtra, Target: "total"}, verify.Difference{Kind: verify.KindMissing, Target: "total"}
	indexed := verify.Difference{Kind: verify.KindExtra, Target: "search/0"}
	for name, test := range map[string]struct {
		isUpgraded, expected bool
		differences          []verify.Difference
	}{
		"rows that the shards lack":           {true, true, []verify.Difference{extra, indexed}},
		"a delete that the total table lacks": {true, false, []verify.Difference{extra}},
		"a row that the total table lacks":    {true, false, []verify.Difference{extra, indexed, missing}},
		"no upgrade":                          {false, false, []verify.Difference{extra, indexed}},
	} {
		state := &controller.State{}
		state.MayLackCopiedRows = test.isUpgraded
		if actual := showsLostCopiedRows(state, &verify.Findings{Differences: test.differences}); actual != test.expected {
			t.Errorf("%s: showsLostCopiedRows returned %t, expected %t", name, actual, test.expected)
		}
	}
}
