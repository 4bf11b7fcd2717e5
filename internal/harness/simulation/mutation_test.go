//go:build mutation

package simulation

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// TestMutationsAreDetected runs the default schedules in a child process for each mechanism that the simulation contains.
// Fsync and read confirmation belong to the replication layer, which it replaces.
func TestMutationsAreDetected(t *testing.T) {
	const plain, withRecoveries = "TestSchedules", "TestSchedulesWithForcedRecoveries"
	for name, test := range map[mutation.Name]string{
		mutation.Guard: plain, mutation.Tombstones: plain, mutation.Floor: plain, mutation.Fence: plain,
		mutation.Jump: withRecoveries, mutation.Confirmation: withRecoveries,
		mutation.Generation: "TestSchedulesWithCommands",
	} {
		t.Run(string(name), func(t *testing.T) {
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+test+"$")
			command.Env = append(os.Environ(), "TABLESPLIT_MUTATION="+string(name))
			output, err := command.CombinedOutput()
			_, violation, isDetected := strings.Cut(string(output), "promise ")
			if err == nil || !isDetected {
				t.Fatalf("no broken promise was reported (error %v):\n%s", err, output)
			}
			firstLine, _, _ := strings.Cut(violation, "\n")
			t.Log("promise " + firstLine)
		})
	}
}
