package pgroute

import (
	"testing"
	"time"
)

func TestTimeAndBoolKeysHaveTheTextThatTheDriverSends(t *testing.T) {
	instant := time.Date(2020, 2, 29, 23, 59, 59, 999999999, time.FixedZone("", 3600))
	for key, expected := range map[any]string{true: "true", instant: "2020-02-29T23:59:59.999999+01:00"} {
		if text, err := formatShardKey(key); err != nil || text != expected {
			t.Errorf("formatShardKey(%v) returned %q and error %v, expected %q", key, text, err, expected)
		}
	}
}
