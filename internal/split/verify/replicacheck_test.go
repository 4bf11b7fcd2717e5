package verify_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// inspectedStore is a table in which the replicas at malformedIndexes have a malformed row.
type inspectedStore struct {
	change.Store
	malformedIndexes []int
}

type inspectedReplica struct {
	change.Replica
	isMalformed bool
}

func (s inspectedStore) ListReplicas() []change.Replica {
	replicas := s.Store.ListReplicas()
	for i := range replicas {
		replicas[i] = inspectedReplica{replicas[i], slices.Contains(s.malformedIndexes, i)}
	}
	return replicas
}

func (r inspectedReplica) HasMalformedRow(context.Context, change.KeyRange) (bool, error) {
	return r.isMalformed, nil
}

func TestReplicaIsReplacedOnlyIfTwoIntactOnesRemain(t *testing.T) {
	const intact, replaceable, unresolved = verify.VerdictIntact, verify.VerdictReplaceable, verify.VerdictUnresolved
	type verdicts = [jobtest.ReplicaCount]verify.ReplicaVerdict
	for name, test := range map[string]struct {
		// Each list has the indexes of the replicas with that damage.
		malformed, lostUpdate, lostInsert, lostDelete []int
		expected                                      verdicts
	}{
		"no damage":                      {expected: verdicts{intact, intact, intact}},
		"one is malformed":               {malformed: []int{1}, expected: verdicts{intact, replaceable, intact}},
		"one lost an update":             {lostUpdate: []int{0}, expected: verdicts{replaceable, intact, intact}},
		"one lost an insert":             {lostInsert: []int{2}, expected: verdicts{intact, intact, replaceable}},
		"one lost a delete":              {lostDelete: []int{2}, expected: verdicts{intact, intact, unresolved}},
		"one lost an update and delete":  {lostUpdate: []int{2}, lostDelete: []int{2}, expected: verdicts{intact, intact, replaceable}},
		"two lost the same insert":       {lostInsert: []int{0, 2}, expected: verdicts{intact, unresolved, intact}},
		"two lost the same update":       {lostUpdate: []int{0, 1}, expected: verdicts{intact, unresolved, unresolved}},
		"two lost different writes":      {lostUpdate: []int{0}, lostInsert: []int{1}, expected: verdicts{unresolved, unresolved, unresolved}},
		"two are malformed":              {malformed: []int{0, 1}, expected: verdicts{unresolved, unresolved, unresolved}},
		"all are malformed and the same": {malformed: []int{0, 1, 2}, expected: verdicts{unresolved, unresolved, unresolved}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const updatedKey, insertedKey, deletedKey = busyKeyCount, busyKeyCount + 1, busyKeyCount + 2
				cluster := jobtest.NewCluster(t, rowCount)
				total := cluster.Stores.GetStore(change.TotalLog)
				earlierRows := total.ListRows(0)
				cluster.Put(updatedKey, 0)
				cluster.Delete(deletedKey)
				for _, index := range test.lostUpdate {
					total.PlantRow(index, earlierRows[updatedKey])
				}
				for _, index := range test.lostInsert {
					total.RemoveRow(index, jobtest.FormatKey(insertedKey))
				}
				for _, index := range test.lostDelete {
					total.PlantRow(index, earlierRows[deletedKey])
				}
				topology := *cluster.Topology
				topology.Total = inspectedStore{topology.Total, test.malformed}
				defer cluster.StartWrites(1, busyKeyCount)()
				for index, expected := range test.expected {
					verdict, report, err := verify.CheckReplica(cluster.Context, &topology, change.TotalLog, fmt.Sprint("replica-", index))
					if cluster.Require(err); verdict != expected {
						t.Errorf("replica %d has verdict %d, expected %d: %s", index, verdict, expected, report)
					}
				}
			})
		})
	}
}
