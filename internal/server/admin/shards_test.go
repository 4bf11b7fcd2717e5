package admin

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestShardListsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := rapid.SliceOfNDistinct(rapid.IntRange(0, 40), 1, 30, rapid.ID).Draw(t, "shards")
		slices.Sort(shards)
		if parsed, err := ParseShards(FormatShards(shards)); err != nil || !slices.Equal(parsed, shards) {
			t.Fatalf("%q is parsed as %v: %v", FormatShards(shards), parsed, err)
		}
	})
}

func TestParseShards(t *testing.T) {
	if shards, err := ParseShards("7, 0,5 - 7"); err != nil || !slices.Equal(shards, []int{0, 5, 6, 7}) {
		t.Errorf("the shards are %v: %v", shards, err)
	}
	for _, text := range []string{"", "1,", "-1", "9-5", "1--3", "all", "0-1024", "1.5"} {
		if shards, err := ParseShards(text); err == nil {
			t.Errorf("%q is accepted as %v", text, shards)
		}
	}
}

func FuzzParseShards(f *testing.F) {
	f.Add("0,5-9")
	f.Fuzz(func(t *testing.T, text string) {
		if shards, err := ParseShards(text); err == nil && (len(shards) == 0 || shards[0] < 0 || !slices.IsSorted(shards)) {
			t.Fatalf("%q is parsed as %v", text, shards)
		}
	})
}
