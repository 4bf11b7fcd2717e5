package replication

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// methodWatch never returns, so its caller learns at once that the connection has ended.
const methodWatch = "raft.watch"

func handleWatch(ctx context.Context, _ rpc.Request) ([]byte, error) {
	<-ctx.Done()
	return nil, failure.New(failure.OutcomeUnknown, "the connection has ended")
}

// watchForExit makes the followers of p hold an election as soon as its process has exited, without a timeout.
// Its kernel then closes the open connection and refuses a new one. A wrong conclusion deposes no leader,
// because the other voters still follow it.
func (h *Host) watchForExit(p *peer) {
	if _, isWatched := h.watchedPeers.LoadOrStore(p, nil); isWatched {
		return
	}
	h.workers.Go(func() {
		options := &h.options
		for {
			address := options.ResolveAddress(p.name)
			_, err := options.Pool.Stream(h.ctx, address, 0, methodWatch, nil, nil)
			if failure.Is(err, failure.OutcomeUnknown) && h.isRefusing(address) {
				h.loop.postCall(func() { h.loop.handleExit(p) })
			}
			if !wait.Sleep(h.ctx, pingTicks*tickInterval) {
				return
			}
		}
	})
}

// isRefusing sends an empty ping, since the pool may not have noticed yet that its other connections are closed.
func (h *Host) isRefusing(address string) bool {
	_, err := h.options.Pool.Call(h.ctx, address, 0, methodPing, encodePacketHeader(h.options.NodeName))
	return err != nil
}

func (l *loop) handleExit(p *peer) {
	for _, r := range l.replicas {
		if r.leader == p && !r.toleratesSilence(p, 0) {
			r.group.logger.Info("the leader's process has exited", "leader", p.name)
			r.election.exitedLeader, r.election.exitTick = p, l.tick
			r.forgetLeader()
		}
	}
}

// hasJustExited reports whether p's messages are from before its exit. They come on another connection, and would
// make the replica follow p again and ignore the election.
func (r *replica) hasJustExited(p *peer) bool {
	return p == r.election.exitedLeader && r.loop.tick-r.election.exitTick < disconnectedTicks
}
