package change

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// keyLimit is above every bound that generateRange returns. Key 0 stands for the keys below every bound.
const keyLimit = 13

// generateRange returns a range, which may be empty or inverted, and the bit set of its keys.
func generateRange(random *rand.Rand) (keyRange KeyRange, keys uint) {
	start, end := random.IntN(keyLimit-1), 1+random.IntN(keyLimit)
	if start > 0 {
		keyRange.Start = []byte{byte(start)}
	}
	if end < keyLimit {
		keyRange.End = []byte{byte(end)}
	} else {
		end = keyLimit + 1
	}
	return keyRange, (1<<end - 1) &^ (1<<start - 1)
}

func listContainedKeys(contains func([]byte) bool) (keys uint) {
	for key := range keyLimit + 1 {
		if contains([]byte{byte(key)}) {
			keys |= 1 << key
		}
	}
	return keys
}

func TestRangeSetMatchesABitSet(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var set RangeSet
		var expected uint
		for range 6 {
			added, addedKeys := generateRange(random)
			previous, previousKeys := set, expected
			set, expected = set.Add(added), expected|addedKeys
			if listContainedKeys(set.Contains) != expected || listContainedKeys(previous.Contains) != previousKeys {
				t.Fatalf("seed %d: %v plus %v gave %v", seed, previous, added, set)
			}
			for i := 1; i < len(set); i++ {
				if len(set[i-1].End) == 0 || bytes.Compare(set[i-1].End, set[i].Start) >= 0 {
					t.Fatalf("seed %d: %v has ranges that touch", seed, set)
				}
			}
			query, queryKeys := generateRange(random)
			missing := set.FindMissing(query)
			isMissing := func(key []byte) bool {
				return slices.ContainsFunc(missing, func(r KeyRange) bool { return r.Contains(key) })
			}
			if listContainedKeys(isMissing) != queryKeys&^expected || set.Covers(query) != (queryKeys&^expected == 0) {
				t.Fatalf("seed %d: %v lacks %v of %v", seed, set, missing, query)
			}
			if common, exists := added.Intersect(query); listContainedKeys(common.Contains) != addedKeys&queryKeys || exists != (addedKeys&queryKeys != 0) {
				t.Fatalf("seed %d: %v and %v intersect in %v", seed, added, query, common)
			}
		}
	}
}
