// Package bubble runs tests with testing/synctest's fake clock, also under the race detector.
package bubble

import (
	"testing"
	"testing/synctest"
)

// Test is synctest.Test.
func Test(t *testing.T, run func(*testing.T)) {
	t.Helper()
	defer limitThreads()()
	synctest.Test(t, run)
}
