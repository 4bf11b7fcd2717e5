package lifecycle

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestHasAbortedNeedsADecisionThatCoversTheShard(t *testing.T) {
	shard := &change.ShardState{Ownership: change.Ownership{Shard: 1, Epoch: 3}, Lifecycle: change.Lifecycle{SplitGeneration: 5}}
	newAbort := func(owners ...change.Ownership) Split {
		return Split{SplitGeneration: 5, LastGeneration: 8, Operations: []Operation{{Kind: KindAbort, Owners: owners}}}
	}
	for name, test := range map[string]struct {
		split    Split
		expected bool
	}{
		"running":                          {Split{IsStarted: true, SplitGeneration: 5, LastGeneration: 6}, false},
		"decided abort":                    {newAbort(shard.Ownership), true},
		"completed abort":                  {Split{SplitGeneration: 5, LastGeneration: 8}, true},
		"abort in an earlier epoch":        {newAbort(change.Ownership{Shard: 1, Epoch: 1}), false},
		"controller from before the split": {Split{SplitGeneration: 1, LastGeneration: 4}, false},
	} {
		if actual := test.split.HasAborted(shard); actual != test.expected {
			t.Errorf("%s: HasAborted returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestAbortAdoptsTheColumnsOfAnInterruptedMigration(t *testing.T) {
	split := &Split{IsStarted: true}
	for _, operation := range []Operation{
		{ID: "migration", Kind: KindMigrate, Script: new("ALTER TABLE loads ADD priority int"), SchemaRevision: 1},
		{ID: "abort", Kind: KindAbort},
	} {
		operation.Generation = split.LastGeneration
		if _, err := split.Begin(operation, 0); err != nil {
			t.Fatal(err)
		}
	}
	for active := split.GetOperation(); active != nil; active = split.GetOperation() {
		report := Report{Generation: active.Generation, IsDecided: active.IsDecided, Outcome: OutcomeCompleted, AdoptsColumns: true}
		if !active.IsDecided {
			report.Outcome, report.Migrations = OutcomeDecided, []byte("[{}]")
		}
		if _, err := split.Advance(&report); err != nil {
			t.Fatal(err)
		}
	}
	if split.IsStarted || split.SchemaRevision != 1 || split.FindFailure("migration") == nil {
		t.Fatalf("the state is %+v, expected a stopped split with SchemaRevision 1 and a failed migration", split)
	}
}

func TestMigrationThatTheSourceHasCommittedContinuesAfterOneAbort(t *testing.T) {
	split := &Split{IsStarted: true, Operations: []Operation{{ID: "migration", Kind: KindMigrate, Script: new(""), IsDecided: true}}}
	for _, isExpectedToContinue := range []bool{true, false} {
		if _, err := split.Begin(Operation{Kind: KindAbort, Generation: split.LastGeneration}, 0); err != nil {
			t.Fatal(err)
		}
		for _, outcome := range []Outcome{OutcomeDecided, OutcomeCompleted} {
			active := split.GetOperation()
			report := Report{Generation: active.Generation, IsDecided: active.IsDecided, Outcome: outcome, AdoptsColumns: true}
			if _, err := split.Advance(&report); err != nil {
				t.Fatal(err)
			}
		}
		if continues := split.FindOperation("migration") != nil && split.FindFailure("migration") == nil; continues != isExpectedToContinue {
			t.Fatalf("the state is %+v, expected a migration that continues = %t", split, isExpectedToContinue)
		}
	}
}

func TestFirstStartOfANewControllerProvesNoAbort(t *testing.T) {
	split := Split{LastGeneration: 2, Operations: []Operation{{Kind: KindStart}}}
	if split.HasAborted(&change.ShardState{Ownership: change.Ownership{Epoch: 2}}) {
		t.Fatal("HasAborted returned true for a shard of generation 0")
	}
}
