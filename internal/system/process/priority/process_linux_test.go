package priority

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDemoteChildChangesOnlyThatProcess(t *testing.T) {
	child := exec.Command("sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	getPolicy := func(pid int) uint32 {
		attributes, err := unix.SchedGetAttr(pid, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attributes.Policy
	}
	ownPolicy := getPolicy(0)
	DemoteChild(child.Process.Pid)
	if actual := getPolicy(child.Process.Pid); actual != unix.SCHED_IDLE {
		t.Errorf("the child has the policy %d, expected SCHED_IDLE", actual)
	}
	if actual := getPolicy(0); actual != ownPolicy {
		t.Errorf("this process has the policy %d, expected %d", actual, ownPolicy)
	}
}
