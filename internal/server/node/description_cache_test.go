package node

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestDescriptionSurvivesARestartWhileTheTablesAreDown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "description.json")
	newCache := func(answer string) *descriptionCache {
		return &descriptionCache{path: path, logger: slog.Default(), fetch: func() []byte { return []byte(answer) }}
	}
	if _, err := newCache("").getDescription(0); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("getDescription returned error %v before any answer, expected Unavailable", err)
	}
	for _, answer := range []string{`{"padded_lengths": {"country": 3}}`, ""} {
		if description, err := newCache(answer).getDescription(0); err != nil || description.PaddedLengths["country"] != 3 {
			t.Fatalf("with answer %q, getDescription returned %+v and error %v, expected length 3", answer, description, err)
		}
	}
}

// checkOldTypeIsUsed reports whether a column still counts as char(3) at delay after its change to text.
func checkOldTypeIsUsed(t *testing.T, delay time.Duration) (isUsed bool) {
	synctest.Test(t, func(t *testing.T) {
		answer := []byte(`{"padded_lengths": {"country": 3}}`)
		cache := &descriptionCache{path: filepath.Join(t.TempDir(), "description.json"), logger: slog.Default()}
		cache.fetch = func() []byte { return answer }
		for range 2 {
			description, err := cache.getDescription(0)
			if err != nil {
				t.Fatal(err)
			}
			isUsed, answer = len(description.PaddedLengths) > 0, []byte("{}")
			time.Sleep(delay)
		}
	})
	return isUsed
}

func TestDescriptionFollowsATypeChangeAfterOneSecond(t *testing.T) {
	if delay := time.Second + time.Millisecond; checkOldTypeIsUsed(t, delay) {
		t.Fatalf("the description has the old type after %s, expected the new one", delay)
	}
}

func TestDescriptionFollowsATypeChangeWithTheRepairOfTheIndex(t *testing.T) {
	// Without an answer between the two types, and with one that has failed.
	for _, answers := range [][]string{{`{"padded_lengths": {"country": 3}}`, "{}"},
		{`{"padded_lengths": {"country": 3}}`, "", "{}"}} {
		cache := &descriptionCache{path: filepath.Join(t.TempDir(), "description.json"), logger: slog.Default()}
		state := change.NewState(change.NoLog, []int{0})
		for _, answer := range answers {
			cache.fetch = func() []byte { return []byte(answer) }
			state.Shards[0].Floor.Position++
			cache.observeState(state)
			description, err := cache.getDescription(0)
			if isPadded := len(description.PaddedLengths) > 0; err != nil || isPadded != (answer != "{}") {
				t.Fatalf("after answer %q, getDescription returned %+v and error %v", answer, description, err)
			}
		}
	}
}

func TestOnlyTheFirstSearchWaitsForUnreachableTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &descriptionCache{fetch: func() []byte {
			time.Sleep(descriptionTimeout)
			return nil
		}}
		cache.cached.Store(&cachedDescription{})
		var totalDelay time.Duration
		for range 5 {
			start := time.Now()
			if _, err := cache.getDescription(0); err != nil {
				t.Fatal(err)
			}
			totalDelay += time.Since(start)
			time.Sleep(2 * descriptionTimeout)
		}
		if totalDelay != descriptionTimeout {
			t.Fatalf("the calls waited for %s, expected %s", totalDelay, descriptionTimeout)
		}
	})
}

// This is expected to fail: see journal/bugs/filter-misses-written-value.md.
func TestKnownBugDescriptionKeepsTheOldTypeWhileTheTablesAreDown(t *testing.T) {
	cache := &descriptionCache{path: filepath.Join(t.TempDir(), "description.json"), logger: slog.Default()}
	cache.fetch = func() []byte { return []byte(`{"padded_lengths": {"country": 3}}`) }
	cache.preloadRevision(0)
	// The column becomes text, a repair of the index raises the floor, and the tables stop before the next refresh.
	state := change.NewState(change.NoLog, []int{0})
	state.Shards[0].Floor.Position++
	cache.fetch = func() []byte { return nil }
	cache.observeState(state)
	if description, err := cache.getDescription(0); err != nil || len(description.PaddedLengths) == 0 {
		t.Fatalf("getDescription returned %+v and error %v: the bug is fixed, so make this a regular test", description, err)
	}
}
