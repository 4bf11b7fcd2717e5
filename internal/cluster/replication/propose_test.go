package replication_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// indexMachine answers each command with the index of its entry.
type indexMachine struct{ replication.StateMachine }

func (m indexMachine) Apply(commands []replication.Command, lastIndex uint64) error {
	err := m.StateMachine.Apply(commands, lastIndex)
	for i := range commands {
		commands[i].Result = fmt.Append(nil, commands[i].Index)
	}
	return err
}

func TestEntryIsClosedByItsDecompressedSize(t *testing.T) {
	t.Parallel()
	const commandCount, decompressedBytes = 100, 256 << 10
	c := startCluster(t, replicationtest.Options{
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			return indexMachine{machine}, err
		},
	})
	indexes := map[string]int{}
	c.WaitUntil("one leader commits every command", func() bool {
		clear(indexes)
		_, leader := c.WaitForLeader(testGroup)
		results := make(chan string, commandCount)
		for range commandCount {
			leader.ProposeCompressedAsync([]byte("k=v"), decompressedBytes, func(result []byte, _ error) { results <- string(result) })
		}
		for range commandCount {
			indexes[<-results]++
		}
		return indexes[""] == 0
	})
	if len(indexes) != commandCount {
		t.Fatalf("the commands are in %d entries, expected %d", len(indexes), commandCount)
	}
}
