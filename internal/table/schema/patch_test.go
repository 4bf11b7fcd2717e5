package schema_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

// checkEquivalentPatches applies older and newer to value. Their composition, and the patch that is extracted from
// the result, must lead there from each of the three versions.
func checkEquivalentPatches(t *testing.T, table *schema.Schema, value, older, newer []byte) {
	t.Helper()
	middle, middleErr := table.ApplyPatch(nil, value, older)
	expected, expectedErr := table.ApplyPatch(nil, middle, newer)
	composed, composeErr := schema.ComposePatches(nil, older, newer)
	columns := schema.GetPatchedColumns(older) | schema.GetPatchedColumns(newer)
	extracted, extractErr := table.ExtractPatch(nil, expected, columns)
	err := errors.Join(middleErr, expectedErr, composeErr, extractErr)
	if err != nil || !bytes.Equal(composed, extracted) {
		t.Fatalf("the composed patch is %x and the extracted one %x, with error %v", composed, extracted, err)
	}
	for _, version := range [][]byte{value, middle, expected} {
		if actual, err := table.ApplyPatch(nil, version, composed); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("patch %x makes %x of %x with error %v, expected %x", composed, actual, version, err, expected)
		}
	}
}

func TestComposedAndExtractedPatchesAreEquivalent(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		revisions := generateRevisions(t, random)
		chooseRevision := func() *schema.Schema { return revisions[random.IntN(len(revisions))] }
		generatePatch := func() []byte {
			table := chooseRevision()
			cells, isSet := schematest.GenerateCells(random, table), make([]bool, len(table.Columns()))
			for _, index := range table.ValueColumns() {
				if isSet[index] = random.IntN(3) == 0; random.IntN(3) == 0 {
					cells[index] = table.GetDefault(index)
				}
			}
			return table.AppendPatch(nil, cells, isSet)
		}
		writer := chooseRevision()
		value := writer.AppendValue(nil, schematest.GenerateCells(random, writer))
		checkEquivalentPatches(t, chooseRevision(), value, generatePatch(), generatePatch())
	}
}

func TestPatchOfAHighColumnHasNoColumnSet(t *testing.T) {
	if columns := schema.GetPatchedColumns([]byte{3, 0, 63, 0}); columns != 1<<3|1<<63 {
		t.Errorf("the set of columns 3 and 63 is %x", columns)
	}
	if columns := schema.GetPatchedColumns([]byte{3, 0, 64, 0}); columns != 0 {
		t.Errorf("the set of columns 3 and 64 is %x, expected 0", columns)
	}
}

func FuzzComposePatches(f *testing.F) {
	table := schematest.NewSchema()
	value := table.AppendValue(nil, schematest.GenerateCells(rand.New(rand.NewPCG(1, 2)), table))
	f.Add([]byte{3, 0, 5, 0}, []byte{4, 0, 5, 0})
	f.Fuzz(func(t *testing.T, older, newer []byte) {
		// Malformed input must not panic.
		_, _ = schema.ComposePatches(nil, older, newer)
		_, _ = table.ExtractPatch(nil, older, schema.GetPatchedColumns(newer))
		if table.ValidatePatch(older) == nil && table.ValidatePatch(newer) == nil {
			checkEquivalentPatches(t, table, value, older, newer)
		}
	})
}
