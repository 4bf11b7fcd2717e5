package client

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func FuzzVersionText(f *testing.F) {
	f.Add(uint32(1), uint64(42), uint64(0), "1.")
	f.Add(uint32(1<<32-1), uint64(1<<64-1), uint64(1<<64-1), "AAAA")
	f.Fuzz(func(t *testing.T, epoch uint32, position, validator uint64, text string) {
		stored := change.Version{Epoch: max(epoch, 1), Position: position}
		ordered, opaque := newOrderedVersion(stored), Version{opaque: change.ETag{Version: stored, Validator: validator}}
		for _, expected := range []Version{ordered, opaque} {
			if parsed, err := ParseVersion(expected.String()); err != nil || parsed != expected {
				t.Errorf("ParseVersion(%q) returned %#v and error %v, expected %#v", expected, parsed, err, expected)
			}
		}
		if opaque.Less(ordered) || ordered.Less(opaque) {
			t.Errorf("Less orders %s and %s, expected no order", opaque, ordered)
		}
		if parsed, err := ParseVersion(text); err == nil && !parsed.IsOrdered() && parsed.getCondition().Version.IsZero() {
			t.Errorf("ParseVersion(%q) returned an ETag without a version, which would be no condition", text)
		}
	})
}
