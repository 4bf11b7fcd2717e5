package node

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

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

// Expected to fail: see journal/bugs/filter-misses-written-value.md. The test passes while a cached type outlasts its change.
func TestKnownBugFilterUsesTheOldTypeDirectlyAfterAChange(t *testing.T) {
	if !checkOldTypeIsUsed(t, time.Millisecond) {
		t.Fatal("the description has the new type: make this a regular test, and remove the known issue")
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
