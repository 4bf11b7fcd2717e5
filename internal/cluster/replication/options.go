package replication

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Limits on proposals.
const (
	MaxCommandBytes    = 32 << 20
	MaxAttachmentBytes = 256 << 20
)

// Timeouts count ticks of the Raft loop instead of wall time, so that a process
// that was paused or starved does not conclude that its peers have failed.
const (
	tickInterval  = 50 * time.Millisecond
	electionTicks = 10
	pingTicks     = 2
)

// Options configures a Host.
type Options struct {
	NodeName string
	// Directory holds the write-ahead log and the attachments.
	Directory string
	// FS defaults to vfs.Default.
	FS     vfs.FS
	Server *rpc.Server
	Pool   *rpc.Pool
	// ResolveAddress returns the address of a node, or "". It must not block.
	ResolveAddress func(node string) string
	// OpenStateMachine is called concurrently for different groups, during Open
	// and whenever a replica is added to this node.
	OpenStateMachine func(group *Group) (StateMachine, error)
	// InitialGroups maps a group to its first members, preferred leader first.
	// It must be equal on those members. An entry is ignored if it does not name
	// this node or if Directory has a record of the group.
	InitialGroups map[uint32][]string
	// MayHoldGroup, unless nil, limits the groups for which another node can create a replica here. It must not block.
	MayHoldGroup func(group uint32) bool
	// RestartPolicy may be nil, if no state machine needs to know that its group may have lost commits.
	RestartPolicy RestartPolicy
	// OnFatal is called at most once, on its own goroutine, after a storage or
	// state machine error has stopped the host.
	OnFatal func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// IsRebuilding means that the node started empty after damage, and has not caught up since; see GroupStatus.
	IsRebuilding bool
	// CertificateExpiry, unless zero, is when the node hands over its leaderships, because no new client can connect to it.
	CertificateExpiry time.Time
	// IsLinkIntact is for tests that inject every fault themselves. While it returns true, the node's silence
	// causes an election only after intactLinkTicks, so that a starved machine moves no leader. It must not block.
	IsLinkIntact func(node string) bool

	// SegmentBytes is the size of a log file. The default is 16 MiB.
	SegmentBytes int
	// FlushLogBytes is the log size at which state machines are asked to flush.
	// It bounds the replay after a restart. The default is 256 MiB.
	FlushLogBytes int64
	// RetainLogBytes is how much log is kept for a replica that is down. Four
	// times as much is kept for one that is catching up. The default is 2 GiB.
	RetainLogBytes int64
	// MaxLagBytes is the most log that a commit waits for a follower to receive. A follower that is further behind
	// skips its backlog, and restores it later. The default is 64 MiB.
	MaxLagBytes int64
	// RestoreRoundDuration is Donor.RoundDuration. The default is 5 s.
	RestoreRoundDuration time.Duration
	// CacheBytes bounds the synced entries kept in memory. The default is 64 MiB.
	CacheBytes int64
	// SlowSyncTimeout is how long a leader's syncs may trail its followers' before it hands
	// over, because it applies no entry before its own sync. The default is 750 ms.
	SlowSyncTimeout time.Duration
	// PendingBytes bounds the proposals of all groups from submission until they are applied. The default is 256 MiB.
	PendingBytes int64
}

func (o *Options) applyDefaults() error {
	if o.NodeName == "" || o.Directory == "" || o.Server == nil || o.Pool == nil || o.ResolveAddress == nil || o.OpenStateMachine == nil {
		return failure.New(failure.Invalid, "replication requires NodeName, Directory, Server, Pool, ResolveAddress and OpenStateMachine")
	}
	for group, nodes := range o.InitialGroups {
		seen := map[string]bool{}
		for _, node := range nodes {
			if node == "" || seen[node] {
				return failure.New(failure.Invalid, "group %d has an empty or repeated node name in %q", group, nodes)
			}
			seen[node] = true
		}
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 16<<20)
	o.FlushLogBytes = cmp.Or(o.FlushLogBytes, 256<<20)
	o.RetainLogBytes = cmp.Or(o.RetainLogBytes, 2<<30)
	o.MaxLagBytes = cmp.Or(o.MaxLagBytes, 64<<20)
	o.RestoreRoundDuration = cmp.Or(o.RestoreRoundDuration, 5*time.Second)
	o.CacheBytes = cmp.Or(o.CacheBytes, 64<<20)
	o.PendingBytes = cmp.Or(o.PendingBytes, 256<<20)
	o.SlowSyncTimeout = cmp.Or(o.SlowSyncTimeout, 750*time.Millisecond)
	return nil
}
