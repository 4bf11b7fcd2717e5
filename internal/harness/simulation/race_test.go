//go:build race

package simulation

import "runtime"

// With several threads, the race detector of Go 1.26 aborts in a synctest bubble with "CHECK failed: tsan_rtl.cpp".
// It finds races by the order of events, so it needs no second thread.
func init() { runtime.GOMAXPROCS(1) }
