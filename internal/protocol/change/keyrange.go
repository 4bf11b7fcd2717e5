package change

import (
	"bytes"
	"slices"
	"sort"
)

// KeyRange is the keys from Start up to but excluding End. An empty End is unbounded,
// so the zero KeyRange is the whole table.
type KeyRange struct{ Start, End []byte }

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && r.EndsAfter(key)
}

// EndsAfter reports whether key is below the range's End.
func (r KeyRange) EndsAfter(key []byte) bool { return len(r.End) == 0 || bytes.Compare(key, r.End) < 0 }

// Intersect returns the keys in both ranges, and whether there are any.
func (r KeyRange) Intersect(other KeyRange) (KeyRange, bool) {
	if bytes.Compare(r.Start, other.Start) < 0 {
		r.Start = other.Start
	}
	if len(other.End) != 0 && r.EndsAfter(other.End) {
		r.End = other.End
	}
	return r, r.EndsAfter(r.Start)
}

// RangeSet is a sorted list of ranges that neither overlap nor touch. It is immutable.
type RangeSet []KeyRange

// Add returns the union of the set and added.
func (s RangeSet) Add(added KeyRange) RangeSet {
	if !added.EndsAfter(added.Start) {
		return s
	}
	all := append(slices.Clone(s), KeyRange{bytes.Clone(added.Start), bytes.Clone(added.End)})
	slices.SortFunc(all, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	merged := all[:1]
	for _, next := range all[1:] {
		last := &merged[len(merged)-1]
		switch {
		case len(last.End) != 0 && bytes.Compare(last.End, next.Start) < 0:
			merged = append(merged, next)
		case len(last.End) != 0 && next.EndsAfter(last.End):
			last.End = next.End
		}
	}
	return merged
}

// search returns the index of the first range that ends after key.
func (s RangeSet) search(key []byte) int {
	return sort.Search(len(s), func(i int) bool { return s[i].EndsAfter(key) })
}

// Contains reports whether key is in the set.
func (s RangeSet) Contains(key []byte) bool {
	i := s.search(key)
	return i < len(s) && s[i].Contains(key)
}

// Covers reports whether every key of r is in the set.
func (s RangeSet) Covers(r KeyRange) bool { return len(s.FindMissing(r)) == 0 }

// Overlaps reports whether any key of r, which must not be empty, is in the set.
func (s RangeSet) Overlaps(r KeyRange) bool {
	i := s.search(r.Start)
	return i < len(s) && r.EndsAfter(s[i].Start)
}

// FindMissing returns the parts of r that are not in the set.
func (s RangeSet) FindMissing(r KeyRange) []KeyRange {
	var missing []KeyRange
	for _, present := range s[s.search(r.Start):] {
		if !r.EndsAfter(present.Start) {
			break
		}
		if bytes.Compare(r.Start, present.Start) < 0 {
			missing = append(missing, KeyRange{r.Start, present.Start})
		}
		if len(present.End) == 0 {
			return missing
		}
		r.Start = present.End
	}
	if r.EndsAfter(r.Start) {
		missing = append(missing, r)
	}
	return missing
}
