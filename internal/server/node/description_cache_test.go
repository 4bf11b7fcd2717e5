package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	paddedDescription = `{"column_count": 2, "padded_lengths": {"country": 3}}`
	textDescription   = `{"column_count": 2}`
)

func TestDescriptionSurvivesARestartWhileTheTablesAreDown(t *testing.T) {
	path, state := filepath.Join(t.TempDir(), "description.json"), &change.State{}
	newCache := func(answer string) *descriptionCache {
		return openDescriptionCache(path, slog.Default(), func() []byte { return []byte(answer) })
	}
	if _, err := newCache("").getDescription(state, 2); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("getDescription returned error %v before any answer, expected Unavailable", err)
	}
	for _, answer := range []string{paddedDescription, ""} {
		description, err := newCache(answer).getDescription(state, 2)
		if err != nil || description.PaddedLengths["country"] != 3 {
			t.Fatalf("with answer %q, getDescription returned %+v and error %v, expected length 3", answer, description, err)
		}
	}
}

// openPreloadedCache returns a cache that has fetched paddedDescription, and whose tables then send laterAnswer.
func openPreloadedCache(t *testing.T, laterAnswer string) (cache *descriptionCache, fetchCount *int) {
	answer, fetchCount := paddedDescription, new(0)
	cache = openDescriptionCache(filepath.Join(t.TempDir(), "description.json"), slog.Default(), func() []byte {
		*fetchCount++
		return []byte(answer)
	})
	cache.preloadColumns(2)
	answer, *fetchCount = laterAnswer, 0
	return cache, fetchCount
}

func TestDescriptionFollowsEachJoinWhileTheTablesAreDown(t *testing.T) {
	cache, fetchCount := openPreloadedCache(t, "")
	state := change.NewState(change.NoLog, []int{0})
	for i, step := range []struct {
		joined   string
		isPadded bool
	}{{"", true}, {textDescription, false}, {"", false}, {paddedDescription, true}} {
		join := &change.Join{Log: change.TotalLog, Previous: uint64(i), Position: uint64(i + 1), Description: step.joined}
		if _, err := state.ApplyJoin(join); err != nil {
			t.Fatal(err)
		}
		if description, err := cache.getDescription(state, 2); err != nil || len(description.PaddedLengths) > 0 != step.isPadded {
			t.Fatalf("after join %d, getDescription returned %+v and error %v", i, description, err)
		}
	}
	if *fetchCount != 0 {
		t.Fatalf("the searches waited for the tables %d times, expected 0", *fetchCount)
	}
}

func TestColumnThatWasAddedAfterTheJoinNeedsATable(t *testing.T) {
	state := &change.State{Description: paddedDescription}
	// No table answers, or only one that lacks the column.
	for _, answer := range []string{"", paddedDescription} {
		cache, _ := openPreloadedCache(t, answer)
		if _, err := cache.getDescription(state, 3); !failure.Is(err, failure.Unavailable) {
			t.Errorf("with answer %q, getDescription returned error %v, expected Unavailable", answer, err)
		}
	}
	cache, _ := openPreloadedCache(t, `{"column_count": 3, "real_columns": ["rate"]}`)
	if description, err := cache.getDescription(state, 3); err != nil || len(description.RealColumns) != 1 {
		t.Errorf("getDescription returned %+v and error %v, expected column rate", description, err)
	}
}
