package admission

import (
	"path/filepath"
	"testing"
)

func TestProcessesShareTheCoresOfABudget(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cores.lock")
	first, second := OpenCoreBudget(path, 1), OpenCoreBudget(path, 1)
	first.setServing(true)
	second.setServing(true)
	core := first.tryAcquire()
	if core == noCore || first.tryAcquire() != noCore || second.tryAcquire() != noCore {
		t.Fatalf("the first holder got core %d, and the budget of 1 must then be exhausted", core)
	}
	first.release(core)
	if second.tryAcquire() == noCore {
		t.Fatal("a released core is not available")
	}
	// A process that is killed releases nothing itself.
	if err := second.locks.(byteLocks).file.Close(); err != nil || first.tryAcquire() == noCore {
		t.Fatalf("the core of a closed budget is not available: %v", err)
	}
}
