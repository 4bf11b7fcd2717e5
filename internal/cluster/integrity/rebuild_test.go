package integrity

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

func TestRebuildStartsOnlyWhileThePeersHoldEveryCommittedEntry(t *testing.T) {
	type status = replication.GroupStatus
	members := []replication.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}
	serving := status{Members: members, LastIndex: 9}
	restarted := status{Members: members, LastIndex: 9, Recovering: true, WaitingFor: []string{"a"}}
	empty, rebuilding, catchingUp := restarted, restarted, restarted
	empty.LastIndex, rebuilding.Rebuilding, catchingUp.WaitingFor = 1, true, nil
	behindPeer := status{Members: members, LastIndex: 7, Recovering: true, BoundIndex: 9}
	behindDamagedNode := status{Members: members, LastIndex: 7, Recovering: true, BoundIndex: 10}
	replaced := status{Members: []replication.Member{{Node: "b"}, {Node: "c"}, {Node: "d"}}, MembershipIndex: 5}
	forced := status{Members: []replication.Member{{Node: "b"}, {Node: "a", Learner: true}}, Term: 1 << 32}
	for name, test := range map[string]struct {
		peers  []status
		isSafe bool
	}{
		"both serve":                     {[]status{serving, serving}, true},
		"both have restarted":            {[]status{restarted, restarted}, true},
		"the node was replaced":          {[]status{replaced, restarted}, true},
		"a forced recovery kept one":     {[]status{forced, rebuilding}, true},
		"one is behind the other":        {[]status{restarted, behindPeer}, true},
		"both are behind the node":       {[]status{restarted, behindDamagedNode}, false},
		"none answers":                   {nil, false},
		"one is down":                    {[]status{serving}, false},
		"one has an empty disk":          {[]status{serving, empty}, false},
		"one restarted during a rebuild": {[]status{serving, rebuilding}, false},
		"one is catching up":             {[]status{serving, catchingUp}, false},
	} {
		for i := range test.peers {
			test.peers[i].Node = members[i+1].Node
		}
		rebuild := &Rebuild{NodeName: "a", Groups: []uint32{0}}
		if err := rebuild.checkGroups(test.peers, rebuild.checkPeers); (err == nil) != test.isSafe {
			t.Errorf("%s: the check returned %v, expected isSafe = %t", name, err, test.isSafe)
		}
	}
}

func TestQuarantineKeepsEachDamagedCopyUpToItsLimit(t *testing.T) {
	q := Quarantine{DataDirectory: t.TempDir(), StoreNames: []string{"rows", "absent"}}
	for number := 1; number <= maxCopyCount+1; number++ {
		if err := errors.Join(os.Mkdir(q.getPath("rows"), 0o700), q.MarkDamaged(errors.New("injected"))); err != nil {
			t.Fatal(err)
		}
		err := q.MoveStores()
		copies, _ := filepath.Glob(filepath.Join(q.GetDirectory(), "*", "rows"))
		isRefused := number > maxCopyCount
		if (err != nil) != isRefused || q.IsMarked() != isRefused || len(copies) != min(number, maxCopyCount) {
			t.Fatalf("move %d returned %v, and left the copies %v", number, err, copies)
		}
	}
}
