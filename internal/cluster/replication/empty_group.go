package replication

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// restartEmptyGroup is a forced recovery from an empty replica, which it creates. The body has the names of the members,
// none of which has a replica. The initial members of a group create theirs without it.
func (h *Host) restartEmptyGroup(ctx context.Context, request rpc.Request) ([]byte, error) {
	var members []string
	if err := json.Unmarshal(request.Body, &members); err != nil || !slices.Contains(members, h.options.NodeName) ||
		slices.ContainsFunc(members, func(name string) bool { return h.options.ResolveAddress(name) == "" }) ||
		len(slices.Compact(slices.Sorted(slices.Values(members)))) < len(members) {
		return nil, failure.New(failure.Invalid, "the members of group %d must be distinct, known nodes that include %s",
			request.Group, h.options.NodeName)
	}
	return waitForResult(ctx, h, func(done func([]byte, error)) {
		h.loop.postCall(func() {
			if h.loop.replicas[request.Group] != nil || !h.loop.mayCreateReplica(request.Group) {
				done(nil, failure.New(failure.Refused, "node %s has a replica of group %d, or cannot have one",
					h.options.NodeName, request.Group))
				return
			}
			h.loop.createReplica(request.Group, newInitialMembership(members), func(r *replica) { r.forceRecovery(logTail{}, done) })
		})
	})
}
