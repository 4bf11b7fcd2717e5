package verify

import (
	"bytes"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// observation is what one read showed of one key. row is nil if there was no live row.
type observation struct {
	row      *change.Fingerprint
	snapshot *change.Snapshot
}

func (r reading) observe(shard int, key []byte) observation {
	return observation{r[shard].find(key), &r[shard].snapshot}
}

// suspect is a key for which a replica did not show what the reference had shown before.
type suspect struct {
	view             *replicaView
	shard            int
	key              []byte
	expected, actual observation
	// unexplainedColumns is the columns that have differed in every round of compareColumns.
	unexplainedColumns []int
}

type verdict int

const (
	// consistent means that the replica was right, or that a newer write has since replaced the row.
	consistent verdict = iota
	// inconclusive means that a sequence of writes could explain the difference, but none was observed.
	inconclusive
	// inconsistent means that no sequence of writes explains the difference.
	inconsistent
	// superseded means that the replica showed a version between those of the reference, so no row hash is comparable.
	superseded
)

// judge decides on a suspect, given a read of the reference that is no older than the replica's.
func (s *suspect) judge(later observation) verdict {
	before, actual, after := s.expected.row, s.actual.row, later.row
	if s.view.matches(before, actual) || s.view.matches(after, actual) {
		return consistent
	}
	// A replica that has passed the reference's snapshot may differ only by a change above that snapshot.
	if actual != nil && s.view.hasVersions && !s.isVersionInWindow() || s.expected.snapshot.Low == later.snapshot.High {
		return inconsistent
	}
	isUnchanged := digestKind{ignoreVersions: s.view.ignoreVersions}.matches(before, after)
	switch {
	case isUnchanged && before != nil && !s.view.ignoreVersions:
		return inconsistent
	case isUnchanged, actual == nil:
		// The key may have been written and then restored, or deleted and then inserted.
		return inconclusive
	case after != nil && !s.view.ignoreVersions && !actual.Version.Less(after.Version):
		return inconsistent
	case after != nil && after.ColumnHashes != "" && !s.view.isProjected:
		return superseded
	default:
		return consistent
	}
}

// compareColumns decides on a superseded row. A delta leaves the other columns as they are, corrupt or not,
// so a column remains in doubt for as long as it is constant in the reference and different in the replica.
func (s *suspect) compareColumns(later observation) verdict {
	if s.expected.row == nil {
		return consistent // The whole row was inserted since.
	}
	columns := s.actual.row.ColumnHashes.ListUnexplainedColumns(s.expected.row.ColumnHashes, later.row.ColumnHashes)
	if s.unexplainedColumns != nil {
		columns = slices.DeleteFunc(columns, func(index int) bool { return !slices.Contains(s.unexplainedColumns, index) })
	}
	if s.unexplainedColumns = columns; len(columns) == 0 {
		return consistent
	}
	return inconclusive
}

// isVersionInWindow reports whether the replica's row claims a change between the reference's read and its own.
func (s *suspect) isVersionInWindow() bool {
	version := s.actual.row.Version
	return s.expected.snapshot.Low.Less(version) && !s.actual.snapshot.High.Less(version)
}

// listKeys returns the distinct keys and shards of suspects, both sorted.
func listKeys(suspects []suspect) (keys [][]byte, shards []int) {
	keys, shards = make([][]byte, len(suspects)), make([]int, len(suspects))
	for i := range suspects {
		keys[i], shards[i] = suspects[i].key, suspects[i].shard
	}
	slices.SortFunc(keys, bytes.Compare)
	slices.Sort(shards)
	return slices.CompactFunc(keys, bytes.Equal), slices.Compact(shards)
}

func getKeyString(s *suspect) string { return string(s.key) }

func (c *comparer) getOwner(s *suspect) change.LogID { return c.owners[s.shard] }

// Kind says how a replica differs from the write side.
type Kind string

// The kinds of difference.
const (
	// KindMissing is a row that the replica lacks.
	KindMissing Kind = "missing"
	// KindExtra is a row that the write side has deleted or never had.
	KindExtra Kind = "extra"
	// KindStale is an older version of a row.
	KindStale Kind = "stale"
	// KindCorrupt is a row with other contents, or with a version that the write side never had.
	KindCorrupt Kind = "corrupt"
	// KindMisplaced is a row of another shard. It may be the only copy, so no repair deletes it.
	KindMisplaced Kind = "misplaced"
)

// Difference is one row that one replica has wrong.
type Difference struct {
	Key     []byte `json:"key"`
	Shard   int    `json:"shard"`
	Target  string `json:"target"`
	Replica string `json:"replica"`
	Kind    Kind   `json:"kind"`
	// ExpectedVersion and ActualVersion are zero where there is no row.
	ExpectedVersion change.Version `json:"expected_version"`
	ActualVersion   change.Version `json:"actual_version"`
	// IsWriteSide marks a replica of the shard's owner. No patch can repair it: it has to be replaced.
	IsWriteSide bool `json:"is_write_side,omitempty"`
	IsRepaired  bool `json:"is_repaired,omitempty"`
}

// describeDifferences lists the confirmed suspects. Those that are not among unrepaired count as repaired.
func (c *comparer) describeDifferences(confirmed, unrepaired []suspect) Findings {
	type identity struct {
		view *replicaView
		key  string
	}
	isUnrepaired := make(map[identity]bool, len(unrepaired))
	for _, s := range unrepaired {
		isUnrepaired[identity{s.view, string(s.key)}] = true
	}
	findings := Findings{DifferenceCount: int64(len(confirmed)), RepairedCount: int64(len(confirmed) - len(unrepaired))}
	for _, s := range confirmed {
		difference := Difference{
			Key: bytes.Clone(s.key), Shard: s.shard, Target: s.view.target.Name, Replica: s.view.replica.Name(), Kind: KindCorrupt,
			IsWriteSide: c.isWriteSide(&s), IsRepaired: !isUnrepaired[identity{s.view, string(s.key)}],
		}
		if s.expected.row != nil {
			difference.ExpectedVersion = s.expected.row.Version
		}
		if s.actual.row != nil {
			difference.ActualVersion = s.actual.row.Version
		}
		switch {
		case s.actual.row == nil:
			difference.Kind = KindMissing
		case s.expected.row == nil:
			difference.Kind = KindExtra
		case !s.view.ignoreVersions && difference.ActualVersion.Less(difference.ExpectedVersion):
			difference.Kind = KindStale
		}
		findings.Differences = append(findings.Differences, difference)
	}
	return findings
}

// describeForeignRow returns the difference for which the read of a table has stopped.
func describeForeignRow(foreign *change.ForeignRowError) Findings {
	name := foreign.Log.String()
	difference := Difference{Key: foreign.Key, Shard: foreign.Shard, Target: name, Replica: name, Kind: KindMisplaced}
	return Findings{DifferenceCount: 1, Differences: []Difference{difference}}
}

func (c *comparer) isWriteSide(s *suspect) bool { return s.view.target.Log == c.owners[s.shard] }
