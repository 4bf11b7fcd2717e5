package source

import (
	"slices"
	"testing"
)

func TestEpochFallsOnlyWithAnotherSplit(t *testing.T) {
	seen := &Ownership{Installation: 1, HasFence: true, Epochs: []uint32{2, 3}, IsConfirmed: true, IsDivided: true}
	for name, test := range map[string]struct{ read, expected Ownership }{
		"a handoff": {
			Ownership{Installation: 1, Epochs: []uint32{3, 3}, IsConfirmed: true},
			Ownership{Epochs: []uint32{3, 3}, IsConfirmed: true},
		},
		"a restore from before the cutover": {
			Ownership{Installation: 1, Epochs: []uint32{1, 1}, IsConfirmed: true},
			Ownership{Epochs: []uint32{2, 3}, IsDivided: true},
		},
		"a restore from before the start": {Ownership{}, Ownership{Epochs: []uint32{2, 3}, IsDivided: true}},
		"a restored dump": {
			Ownership{Installation: 2, Epochs: []uint32{1, 1}}, Ownership{Epochs: []uint32{2, 3}, IsDivided: true},
		},
		"an abort": {Ownership{IsConfirmed: true}, Ownership{IsConfirmed: true}},
		"another split": {
			Ownership{Installation: 2, Epochs: []uint32{1, 1}, IsConfirmed: true},
			Ownership{Epochs: []uint32{1, 1}, IsConfirmed: true},
		},
	} {
		merged, expected := seen.merge(test.read), test.expected
		if !slices.Equal(merged.Epochs, expected.Epochs) || merged.IsConfirmed != expected.IsConfirmed ||
			merged.IsDivided != expected.IsDivided {
			t.Errorf("after %s the ownership is %+v, expected %+v", name, merged, expected)
		}
	}
}
