package routing

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// ComputeLayout returns what a process that uses r must share with the other end of each connection.
func (r *Routes) ComputeLayout() rpc.Layout {
	var definition map[string]json.RawMessage
	// Whoever decodes the schema reports a malformed one.
	_ = json.Unmarshal(r.Schema, &definition)
	// The limit does not affect the encoding, and a configuration may omit its default.
	delete(definition, "max_row_bytes")
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", definition, r.ShardCount, r.SearchPartitionCount))
	return rpc.Layout{RowHash: fmt.Sprintf("%x", digest)}
}
