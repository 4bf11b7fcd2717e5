package node

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestSharesFitTheBudget(t *testing.T) {
	const executableBytes = 32 << 20
	for roleMask := 1; roleMask < 1<<len(config.Roles); roleMask++ {
		self := &config.Node{}
		for i, role := range config.Roles {
			if roleMask>>i&1 == 1 {
				self.Roles = append(self.Roles, role)
			}
		}
		for _, memory := range []config.ByteSize{512 << 20, 2 << 30, 64 << 30} {
			budget := divideMemory(memory, self, true)
			totalBytes := executableBytes + budget.heapBytes
			if hasRowStore(self) {
				totalBytes += budget.rowStoreBytes
			}
			if totalBytes > int64(memory) {
				t.Errorf("the roles %v get %d bytes of a budget of %s", self.Roles, totalBytes, memory)
			}
			if extraBytes := divideMemory(memory, self, false).heapBytes - budget.heapBytes; (extraBytes > 0) != hasRowStore(self) || extraBytes > budget.rowStoreBytes {
				t.Errorf("without cgo, the roles %v get %d more bytes of heap; the row store has %d", self.Roles, extraBytes, budget.rowStoreBytes)
			}
		}
	}
}
