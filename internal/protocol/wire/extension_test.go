package wire

import (
	"errors"
	"testing"
)

// The message is nested: next stands for the field that follows it.
func FuzzExtension(f *testing.F) {
	for _, seed := range [][3]uint64{{0, 0, 1<<64 - 1}, {5, 0, 0}, {0, 6, 7}, {1<<64 - 1, 1, 2}} {
		f.Add(seed[0], seed[1], seed[2])
	}
	f.Fuzz(func(t *testing.T, first, second, next uint64) {
		expected, names := [3]uint64{first, second, next}, []string{"first", "second"}
		var out Writer
		for i, name := range names {
			if out.Extension(name, expected[i] != 0) {
				out.Uvarint(expected[i])
			}
		}
		out.Uvarint(next)
		for knownCount := range len(names) + 1 {
			var actual [3]uint64
			in := NewReader(out.Buffer)
			for i, name := range names[:knownCount] {
				if in.Extension(name) {
					actual[i] = in.Uvarint()
				}
			}
			actual[2] = in.Uvarint()
			hasUnknown := knownCount < 1 && first != 0 || knownCount < 2 && second != 0
			if err := in.Finish(); errors.Is(err, ErrMalformed) != hasUnknown || !hasUnknown && actual != expected {
				t.Errorf("a reader of %d extensions decodes %v as %v with error %v", knownCount, expected, actual, err)
			}
		}
	})
}
