package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// checkRangeCount is the ranges that CheckReplica reads at a time. Every node of the table runs it at once.
	checkRangeCount = 2
	// checkRetryDelay follows a range that could not be read, so that a restart of a node does not repeat the whole table.
	checkRetryDelay = time.Second
)

// ReplicaVerdict is the result of CheckReplica.
type ReplicaVerdict int

// The verdicts.
const (
	// VerdictIntact means that nothing shows a loss in the replica, and that another one has the same rows.
	VerdictIntact ReplicaVerdict = iota
	// VerdictReplaceable means that the replica is damaged, and that two intact ones remain without it.
	VerdictReplaceable
	// VerdictUnresolved means that the replica may be damaged, or may have the only copy of a write.
	VerdictUnresolved
)

// ReplicaReport is what the replicas of one table show of each other.
//
// A majority alone proves nothing: two replicas that replay the same entries in the same way lose the same writes.
// So a replica counts as damaged if it has a malformed row, or an earlier version of a row than another one.
type ReplicaReport struct {
	names []string

	mutex sync.Mutex
	// malformed and outdated have the replicas with that evidence.
	malformed, outdated map[string]bool
	// differing has each pair of replicas that differ, in both orders.
	// The value says whether the first has a row that the second lacks.
	differing map[[2]string]bool
}

// CheckReplica checks the named replica of a table for lost writes, and waits for any replica that it needs.
// Writes may continue. The table need not be the write side, or complete.
func CheckReplica(
	ctx context.Context, topology *change.Topology, log change.LogID, name string,
) (ReplicaVerdict, *ReplicaReport, error) {
	names := listReplicaNames(topology.GetStore(log))
	index := slices.Index(names, name)
	if index < 0 {
		return 0, nil, failure.New(failure.Unavailable, "the routes of %s do not list node %s", log, name)
	}
	// If each replica is compared with its successor, any difference is found.
	report, err := compareReplicas(ctx, topology, log, slices.Compact([]string{name, names[(index+1)%len(names)]}))
	if err == nil && len(report.malformed)+len(report.differing) > 0 {
		report, err = compareReplicas(ctx, topology, log, names)
	}
	if err != nil {
		return 0, nil, err
	}
	return report.judgeReplica(name), report, nil
}

func listReplicaNames(store change.Store) (names []string) {
	for _, replica := range store.ListReplicas() {
		names = append(names, replica.Name())
	}
	slices.Sort(names)
	return names
}

func compareReplicas(ctx context.Context, topology *change.Topology, log change.LogID, names []string) (*ReplicaReport, error) {
	report := &ReplicaReport{names: names, malformed: map[string]bool{}, outdated: map[string]bool{}, differing: map[[2]string]bool{}}
	store, pacer := topology.GetStore(log), rangejob.NewPacer(func() int { return checkRangeCount }, nil)
	return report, compareRanges(ctx, store, pacer, func(ctx context.Context, keyRange change.KeyRange) error {
		for timeout := defaultTimeout; ; {
			replicas := slices.DeleteFunc(store.ListReplicas(), func(replica change.Replica) bool {
				return !slices.Contains(names, replica.Name())
			})
			if len(replicas) < len(names) {
				return failure.New(failure.Unavailable, "one of the replicas %v of %s has moved", names, log)
			}
			start := time.Now()
			err := report.addRange(ctx, topology, log, keyRange, replicas, timeout)
			if time.Since(start) >= timeout {
				timeout *= 2
			}
			if err == nil || isOverflow(err) || !wait.Sleep(ctx, checkRetryDelay) {
				return err
			}
		}
	})
}

// addRange compares each pair of the replicas whose rows in keyRange can be read.
func (r *ReplicaReport) addRange(
	ctx context.Context, topology *change.Topology, log change.LogID, keyRange change.KeyRange,
	replicas []change.Replica, timeout time.Duration,
) error {
	var readable []change.Replica
	for _, replica := range replicas {
		isReadable, err := r.inspectReplica(ctx, replica, keyRange, timeout)
		if err != nil {
			return err
		}
		if isReadable {
			readable = append(readable, replica)
		}
	}
	for i, replica := range readable {
		for _, reference := range readable[:i] {
			c, view := newPeerComparer(topology, log, replica, []change.Replica{reference})
			c.keyRange, c.readTimeout = keyRange, timeout
			suspects, err := c.findDifferingKeys(ctx, view, nil)
			if err != nil {
				return err
			}
			r.addDifferences(replica.Name(), reference.Name(), suspects)
		}
	}
	return nil
}

func (r *ReplicaReport) inspectReplica(
	ctx context.Context, replica change.Replica, keyRange change.KeyRange, timeout time.Duration,
) (isReadable bool, err error) {
	inspected, isInspectable := replica.(change.InspectableReplica)
	if !isInspectable {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isMalformed, err := inspected.HasMalformedRow(ctx, keyRange)
	if isMalformed {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.malformed[replica.Name()] = true
	}
	return !isMalformed, err
}

func (r *ReplicaReport) addDifferences(name, referenceName string, suspects []suspect) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range suspects {
		r.addDifference(name, referenceName, s.actual, s.expected.row)
		r.addDifference(referenceName, name, s.expected, s.actual.row)
	}
}

// addDifference records what two replicas have shown of one key. other is nil if that replica has no row.
func (r *ReplicaReport) addDifference(name, otherName string, own observation, other *change.Fingerprint) {
	pair := [2]string{name, otherName}
	r.differing[pair] = r.differing[pair] || own.row != nil && other == nil
	if own.row != nil && other != nil && own.row.Version.Less(other.Version) && !own.snapshot.Low.Less(other.Version) {
		r.outdated[name] = true
	}
}

func (r *ReplicaReport) isDamaged(name string) bool { return r.malformed[name] || r.outdated[name] }

// hasIntactPeer reports whether the named replica and one other than omittedName are undamaged and equal.
func (r *ReplicaReport) hasIntactPeer(name, omittedName string) bool {
	return !r.isDamaged(name) && slices.ContainsFunc(r.names, func(peer string) bool {
		_, differs := r.differing[[2]string{name, peer}]
		return peer != name && peer != omittedName && !r.isDamaged(peer) && !differs
	})
}

func (r *ReplicaReport) judgeReplica(name string) ReplicaVerdict {
	if r.hasIntactPeer(name, "") || len(r.names) == 1 && !r.isDamaged(name) {
		return VerdictIntact
	}
	// Any of the others can be the donor. Without evidence against this replica, they may be the ones that have lost a row.
	if len(r.names) < 3 || slices.ContainsFunc(r.names, func(peer string) bool {
		return peer != name && (!r.hasIntactPeer(peer, name) || !r.isDamaged(name) && r.differing[[2]string{name, peer}])
	}) {
		return VerdictUnresolved
	}
	return VerdictReplaceable
}

// String describes each replica for the operator.
func (r *ReplicaReport) String() string {
	var descriptions []string
	for _, name := range r.names {
		description := " shows no loss"
		if r.isDamaged(name) {
			description = " has lost writes"
		} else if index := slices.IndexFunc(r.names, func(peer string) bool { return r.differing[[2]string{peer, name}] }); index >= 0 {
			description = fmt.Sprintf(" lacks rows that %s has", r.names[index])
		}
		descriptions = append(descriptions, name+description)
	}
	return strings.Join(descriptions, ", ")
}
