package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// MaxGroupTableCount limits the tables of a Group, including the main table.
const MaxGroupTableCount = 4096

const tableNumberBytes = 2

// Member names a table of a Group.
type Member struct {
	Name string
	// ShardKey is the column that holds the shard key. It is empty in a reference table.
	ShardKey string
}

// IsReference reports whether every shard has all the table's rows.
func (m Member) IsReference() bool { return m.ShardKey == "" }

// Group is the main table and the tables that are split with it (R24). It is immutable.
//
// All the tables share one key space, so that ranges, floors and digests need not know about tables. The main table's
// keys are the same as without a group. Any other key is memberPrefix, the table's number and its key cells.
// No key of the main table starts with memberPrefix and continues, and all of them sort on one side of it.
type Group struct {
	// Tables is indexed by table number: the main table, the co-located tables by name, and the reference tables by name.
	Tables []Member

	colocatedCount int
	memberPrefix   []byte
}

// NewGroup returns the group of main and members. The order of members does not matter.
func NewGroup(main *Schema, members []Member) (*Group, error) {
	if len(members) >= MaxGroupTableCount {
		return nil, fmt.Errorf("the group has %d tables; the limit is %d", len(members)+1, MaxGroupTableCount)
	}
	var colocated, references []Member
	for _, member := range slices.SortedFunc(slices.Values(members), compareMemberNames) {
		if member.IsReference() {
			references = append(references, member)
		} else {
			colocated = append(colocated, member)
		}
	}
	first := Member{Name: main.definition.Table, ShardKey: main.definition.ShardKey}
	return &Group{
		Tables:         slices.Concat([]Member{first}, colocated, references),
		colocatedCount: 1 + len(colocated), memberPrefix: main.buildMemberPrefix(),
	}, nil
}

func compareMemberNames(a, b Member) int { return cmp.Compare(a.Name, b.Name) }

// buildMemberPrefix returns the shortest run of 0xff that is above or equal to every key. A bytes cell has no upper
// bound, so the result is then a run of zeros that is below every key.
func (s *Schema) buildMemberPrefix() []byte {
	byteCount := 0
	for _, index := range s.keyColumns {
		switch s.definition.Columns[index].Type {
		case String, Bool: // Neither UTF-8 nor a boolean has the byte 0xff.
			return bytes.Repeat([]byte{0xff}, byteCount+1)
		case Bytes: // In an encoded cell, a zero byte is never followed by another.
			return make([]byte, byteCount+2)
		default:
			byteCount += s.widths[index]
		}
	}
	return bytes.Repeat([]byte{0xff}, byteCount)
}

// HasMembers reports whether the group has a table besides the main one.
func (g *Group) HasMembers() bool { return len(g.Tables) > 1 }

// ListColocated returns the main table and the co-located tables. The index is the table number.
func (g *Group) ListColocated() []Member { return g.Tables[:g.colocatedCount:g.colocatedCount] }

// ListReferences returns the reference tables, whose numbers follow those of ListColocated.
func (g *Group) ListReferences() []Member { return g.Tables[g.colocatedCount:] }

// FindTable returns the number of the table that key belongs to, or 0 if key is not that of a member.
func (g *Group) FindTable(key []byte) int {
	if len(g.Tables) == 1 || len(key) < len(g.memberPrefix)+tableNumberBytes || !bytes.HasPrefix(key, g.memberPrefix) {
		return 0
	}
	if number := int(binary.BigEndian.Uint16(key[len(g.memberPrefix):])); number < len(g.Tables) {
		return number
	}
	return 0
}

func (g *Group) buildKeyPrefix(number int) []byte {
	return binary.BigEndian.AppendUint16(slices.Clip(g.memberPrefix), uint16(number))
}

// GetKeyRange returns the bounds of a table's keys. start is inclusive, end is exclusive, and an empty one is unbounded.
func (g *Group) GetKeyRange(number int) (start, end []byte) {
	switch {
	case !g.HasMembers():
		return nil, nil
	case number > 0:
		return g.buildKeyPrefix(number), g.buildKeyPrefix(number + 1)
	case g.memberPrefix[0] == 0:
		return g.buildKeyPrefix(len(g.Tables)), nil
	default:
		return nil, g.buildKeyPrefix(1)
	}
}

// ListInKeyOrder returns the numbers of the tables of ListColocated, in the order of their key ranges.
func (g *Group) ListInKeyOrder() []int {
	numbers := make([]int, g.colocatedCount)
	for i := range numbers {
		numbers[i] = i
	}
	if g.memberPrefix[0] == 0 {
		return append(numbers[1:], 0)
	}
	return numbers
}
