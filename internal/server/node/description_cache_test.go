package node

import (
	"log/slog"
	"path/filepath"
	"testing"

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
