package admission

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDiskLockExcludesItsSlotAndSurvivesAPausedHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	holder, waiter := OpenDiskLock(path, 0), OpenDiskLock(path, 0)
	expectHeld := func(cause string, slot int, expected bool) {
		t.Helper()
		probe := OpenDiskLock(path, slot)
		defer probe.file.Close()
		if isHeld := errors.Is(probe.callFcntl(unix.F_OFD_SETLK, unix.F_WRLCK), unix.EAGAIN); isHeld != expected {
			t.Fatalf("slot %d is held %s: %t, expected %t", slot, cause, isHeld, expected)
		}
	}
	unlock := holder.lock()
	expectHeld("by the holder", 0, true)
	expectHeld("by the holder of slot 0", 1, false)

	start := time.Now()
	waiter.lock()()
	if elapsed := time.Since(start); elapsed < diskLockTimeout || !waiter.isStuck() {
		t.Fatalf("the waiter went ahead after %v, expected after %v and with its request pending",
			elapsed, diskLockTimeout)
	}
	waiter.lock()()
	expectHeld("after the waiter's timeout", 0, true)

	unlock()
	<-waiter.abandoned
	expectHeld("after the abandoned request", 0, false)
	defer waiter.lock()()
	expectHeld("by the waiter", 0, true)
}
