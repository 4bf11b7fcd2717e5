package schema

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
)

var testMembers = []Member{{Name: "carriers"}, {Name: "items", ShardKey: "owner"}, {Name: "events", ShardKey: "owner"}}

func newTestGroup(t *testing.T, keyTypes ...Type) (*Schema, *Group) {
	t.Helper()
	definition := Definition{Table: "main", ShardKey: "a"}
	for i, keyType := range keyTypes {
		name := string(rune('a' + i))
		definition.Columns = append(definition.Columns, Column{Name: name, Type: keyType})
		definition.PrimaryKey = append(definition.PrimaryKey, name)
	}
	main, err := New(definition)
	if err != nil {
		t.Fatal(err)
	}
	group, err := NewGroup(main, testMembers)
	if err != nil {
		t.Fatal(err)
	}
	return main, group
}

func newTestMember(t *testing.T, group *Group, number int, columns ...Column) *Schema {
	t.Helper()
	columns = append(columns, Column{Name: "id", Type: Int64}, Column{Name: "owner", Type: Int64})
	member, err := group.NewMemberSchema(number, Definition{
		Table: group.Tables[number].Name, Columns: columns, PrimaryKey: []string{"id", "owner"}, ShardKey: "owner",
	})
	if err != nil {
		t.Fatal(err)
	}
	return member
}

func TestEachKeyIsInTheRangeOfItsTableAlone(t *testing.T) {
	ones := bytes.Repeat([]byte{0xff}, 40)
	extremes := map[Type][][]byte{
		Int64:  {AppendInt64(nil, math.MinInt64), AppendInt64(nil, math.MaxInt64)},
		UUID:   {make([]byte, 16), ones[:16]},
		Bool:   {{0}, {1}},
		String: {{}, {0, 0, 0, 1}, []byte("\U0010FFFF\U0010FFFF")},
		Bytes:  {{}, {0, 0, 0, 1}, ones},
	}
	for firstType, firstCells := range extremes {
		for secondType, secondCells := range extremes {
			main, group := newTestGroup(t, firstType, secondType)
			keysByTable := make([][][]byte, len(group.Tables))
			for _, first := range firstCells {
				for _, second := range secondCells {
					keysByTable[0] = append(keysByTable[0], main.AppendKey(nil, [][]byte{first, second}))
				}
			}
			for number := 1; number < len(group.Tables); number++ {
				for _, cell := range extremes[Int64] {
					key := newTestMember(t, group, number).AppendKey(nil, [][]byte{cell, cell})
					keysByTable[number] = append(keysByTable[number], key)
				}
			}
			checkKeyRanges(t, group, keysByTable)
		}
	}
}

func checkKeyRanges(t *testing.T, group *Group, keysByTable [][][]byte) {
	t.Helper()
	for number, keys := range keysByTable {
		for _, key := range keys {
			if found := group.FindTable(key); found != number {
				t.Errorf("FindTable(%x) = %d, expected %d", key, found, number)
			}
			for other := range group.Tables {
				start, end := group.GetKeyRange(other)
				isInRange := bytes.Compare(start, key) <= 0 && (end == nil || bytes.Compare(key, end) < 0)
				if isInRange != (other == number) {
					t.Errorf("key %x of table %d is in the range of table %d: %v", key, number, other, isInRange)
				}
			}
		}
	}
	isSorted := slices.IsSortedFunc(group.ListInKeyOrder(), func(a, b int) int {
		return bytes.Compare(keysByTable[a][0], keysByTable[b][0])
	})
	if !isSorted {
		t.Errorf("ListInKeyOrder() = %v is not in key order", group.ListInKeyOrder())
	}
}

func TestMemberRowsDependOnTheColumnsButNotOnTheirOrder(t *testing.T) {
	main, group := newTestGroup(t, Int64)
	label, note := Column{Name: "label", Type: String}, Column{Name: "note", Type: String}
	written := newTestMember(t, group, 2, label, note)
	cells := [][]byte{AppendInt64(nil, 3), []byte("x"), nil, AppendInt64(nil, 4)}
	key, value := written.AppendKey(nil, cells), written.AppendValue(nil, cells)
	decoded, err := newTestMember(t, group, 2, note, label).DecodeCells(nil, key, value)
	if err != nil || !slices.EqualFunc(decoded, cells, bytes.Equal) {
		t.Errorf("DecodeCells returned %q and %v, expected %q", decoded, err, cells)
	}
	renamed := newTestMember(t, group, 2, label, Column{Name: "name", Type: String})
	if _, err := renamed.DecodeCells(nil, key, value); !errors.Is(err, ErrOtherLayout) {
		t.Errorf("DecodeCells with another column returned %v, expected ErrOtherLayout", err)
	}
	if _, err := newTestMember(t, group, 1, label, note).DecodeCells(nil, key, value); err == nil {
		t.Error("DecodeCells accepted the key of another table")
	}
	if text := written.FormatKey(key); text != "items 3/4" {
		t.Errorf("FormatKey returned %q", text)
	}
	if shard, expected := written.ComputeShard(key, 64), main.ComputeShard(cells[3], 64); shard != expected {
		t.Errorf("ComputeShard returned %d, expected the main table's %d", shard, expected)
	}
}
