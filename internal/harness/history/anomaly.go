package history

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// AnomalyKind classifies a broken guarantee.
type AnomalyKind string

// The kinds of anomaly.
const (
	NotLinearizable AnomalyKind = "not_linearizable" // no order of a key's writes and reads explains the responses
	TwoWriteSides   AnomalyKind = "two_write_sides"  // a side acknowledged a write while the other owned the shard
	AppliedTwice    AnomalyKind = "applied_twice"    // one write has two versions, or a retry got another result
	PhantomWrite    AnomalyKind = "phantom_write"    // a copy showed a write that was refused or not yet sent
	BackwardRead    AnomalyKind = "backward_read"    // a sink showed an older state than it had shown before
	Resurrection    AnomalyKind = "resurrection"     // a deleted row reappeared
	LostWrite       AnomalyKind = "lost_write"       // a copy ended with a missing or stale row
	ExtraRow        AnomalyKind = "extra_row"        // a copy ended with a row that it should never hold
	CorruptRow      AnomalyKind = "corrupt_row"      // a row has contents that no write produced
	WrongSearch     AnomalyKind = "wrong_search"     // a search result contradicts its query or the model
	VerifyMismatch  AnomalyKind = "verify_mismatch"  // verify reported a difference, real or false
	Echo            AnomalyKind = "echo"             // a change was sent back to the store that it came from
	LogNotQuiet     AnomalyKind = "log_not_quiet"    // a change log grew after the clients stopped
	Undecided       AnomalyKind = "undecided"        // the history was too ambiguous to check
)

// The kinds of anomaly in a table group.
const (
	LostChild          AnomalyKind = "lost_child"          // a row lacks a child that was committed with it
	Orphan             AnomalyKind = "orphan"              // a store lacks the row that a foreign key refers to
	PartialTransaction AnomalyKind = "partial_transaction" // a store showed only some rows of a transaction
	InvalidForeignKey  AnomalyKind = "invalid_foreign_key" // the source or a write side does not enforce a foreign key
)

const maxExamplesPerKind = 5

// Anomalies counts anomalies and keeps the first few of each kind. The zero
// value is ready for concurrent use.
type Anomalies struct {
	mutex    sync.Mutex
	counts   map[AnomalyKind]int
	examples []string
}

// Add records one anomaly.
func (a *Anomalies) Add(kind AnomalyKind, format string, arguments ...any) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counts == nil {
		a.counts = map[AnomalyKind]int{}
	}
	a.counts[kind]++
	if a.counts[kind] <= maxExamplesPerKind {
		a.examples = append(a.examples, string(kind)+": "+fmt.Sprintf(format, arguments...))
	}
}

// Merge adds the results of CountByKind and ListExamples of other Anomalies.
func (a *Anomalies) Merge(counts map[AnomalyKind]int, examples []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counts == nil {
		a.counts = map[AnomalyKind]int{}
	}
	for kind, count := range counts {
		a.counts[kind] += count
	}
	a.examples = append(a.examples, examples...)
}

// CountByKind returns the number of anomalies of each kind that occurred.
func (a *Anomalies) CountByKind() map[AnomalyKind]int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.counts)
}

// Count returns the number of anomalies.
func (a *Anomalies) Count() int {
	total := 0
	for _, count := range a.CountByKind() {
		total += count
	}
	return total
}

// ListExamples returns the retained descriptions, sorted.
func (a *Anomalies) ListExamples() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Sorted(slices.Values(a.examples))
}
