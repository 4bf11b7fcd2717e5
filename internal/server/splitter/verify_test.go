package splitter

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

func TestOnlyRowsThatAnUpgradedWriteSideLacksAllowARollback(t *testing.T) {
	extra, missing := verify.Difference{Kind: verify.KindExtra}, verify.Difference{Kind: verify.KindMissing}
	for name, test := range map[string]struct {
		isUpgraded, expected bool
		differences          []verify.Difference
	}{
		"rows that the shards lack":        {true, true, []verify.Difference{extra, extra}},
		"a row that the total table lacks": {true, false, []verify.Difference{extra, missing}},
		"no upgrade":                       {false, false, []verify.Difference{extra}},
	} {
		state := &controller.State{}
		state.MayLackCopiedRows = test.isUpgraded
		if actual := showsLostCopiedRows(state, &verify.Findings{Differences: test.differences}); actual != test.expected {
			t.Errorf("%s: showsLostCopiedRows returned %t, expected %t", name, actual, test.expected)
		}
	}
}
