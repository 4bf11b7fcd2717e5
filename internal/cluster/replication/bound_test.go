package replication

import (
	"strings"
	"testing"
)

// parseMembership makes a member of each letter; a lower-case one is a learner.
func parseMembership(index uint64, letters string) membership {
	parsed := membership{index: index}
	for _, letter := range strings.Split(letters, "") {
		parsed.members = append(parsed.members, Member{Node: strings.ToUpper(letter), Learner: letter != strings.ToUpper(letter)})
	}
	return parsed
}

func TestBoundComesFromTheLogsThatCanHoldACommit(t *testing.T) {
	for _, test := range []struct {
		name, committed, logged string
		expected                entryID
	}{
		{"a later term beats a longer log", "ABC", "", entryID{3, 10}},
		{"a learner does not count", "ABCd", "", entryID{3, 10}},
		{"a fourth voter counts once it is committed", "ABCD", "", entryID{3, 11}},
		{"a fourth voter does not count before", "ABCd", "ABCD", entryID{3, 10}},
		{"a third voter counts before", "ABd", "ABD", entryID{3, 11}},
	} {
		replies := map[string]*probe{}
		for node, last := range map[string]entryID{"A": {3, 10}, "B": {2, 20}, "C": {1, 1}, "D": {3, 11}} {
			replies[node] = &probe{last: last, committed: parseMembership(5, test.committed)}
			if test.logged != "" {
				replies[node].logged = parseMembership(9, test.logged)
			}
		}
		if bound := computeBound(replies, listMemberships(replies)); bound != test.expected {
			t.Errorf("%s: got %v, expected %v", test.name, bound, test.expected)
		}
	}
}
