// Package bubble runs tests with testing/synctest's fake clock, also under the race detector.
package bubble

import (
	"testing"
	"testing/synctest"
)

// Test is synctest.Test. t must not be parallel, because under the race detector the whole process gets one thread.
func Test(t *testing.T, run func(*testing.T)) {
	t.Helper()
	defer limitThreads()()
	synctest.Test(t, run)
}
