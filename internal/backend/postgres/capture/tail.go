package capture

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Tail starts another session after these.
var (
	errDormant            = errors.New("the log is dormant")
	errRequirementChanged = errors.New("the standby requirement has changed")
)

// LogTailer runs one tailSession after another, each with its heartbeat, unless the log is dormant.
type LogTailer struct {
	Store       *meta.Store
	backlog     walBacklog
	Slot        *ReplicationSlot
	Alterations *tabledef.AlterationWatch
	// Loads has the shards that this log fills. It is empty in a shard.
	Loads *apply.LoaderSet
	// AbortExpiredFences runs in each heartbeat that finds a fence.
	AbortExpiredFences func(context.Context) error

	// session is set while one reads its feed, and dormantPosition while Tail waits for a handoff.
	session         atomic.Pointer[tailSession]
	dormantPosition atomic.Pointer[uint64]
}

// Tail implements change.Log. A WAL sender reads the WAL of its whole server, so a dormant log has none.
func (l *LogTailer) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	var delivered atomic.Uint64
	var receiveErr error
	delivered.Store(after)
	// The reader's lease makes this the one process that looks after a shard's partitions.
	ctx, cancel := context.WithCancel(ctx)
	var mirror sync.WaitGroup
	mirror.Go(func() { tabledef.MirrorPartitionsContinuously(ctx, l.Store) })
	defer mirror.Wait()
	defer cancel()
	defer l.backlog.endSession()
	for {
		l.backlog.endSession()
		err := l.waitWhileDormant(ctx, delivered.Load(), receive)
		if err == nil {
			err = l.tailSlot(ctx, &delivered, func(page change.Page) error {
				receiveErr = receive(page)
				delivered.Store(page.Through)
				return receiveErr
			})
		}
		if receiveErr != nil {
			return receiveErr
		} else if !errors.Is(err, errDormant) && !errors.Is(err, errRequirementChanged) {
			if err = l.Store.Pools.Classify(ctx, err); failure.Is(err, failure.Halted) {
				// The next Tail repeats a call that fails.
				_ = meta.LogHead{Store: l.Store, Pool: l.Store.Pools.Sink}.Execute(ctx, "SELECT {meta}.narrow_replica_identity()")
			}
			return err
		}
	}
}

func (l *LogTailer) tailSlot(ctx context.Context, delivered *atomic.Uint64, receive func(change.Page) error) error {
	s := l.Store
	storageVersion, err := l.readStorageVersion(ctx)
	if err != nil {
		return err
	}
	if err := l.Alterations.CheckDescription(ctx); err != nil {
		return err
	}
	if err := l.Slot.EnsureSlot(ctx); err != nil {
		return err
	}
	if err := l.requireStartInLog(ctx, delivered.Load()); err != nil {
		return err
	}
	bound, err := s.Binder.Bind(ctx, s.Pools.Sink, true)
	if err != nil {
		return err
	}
	requirement, err := s.Barriers.ReadStandbyRequirement(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	session, err := NewTailSession(ctx, l, bound, delivered.Load(), func(page change.Page) error {
		if err := s.Barriers.WaitForStandby(ctx, requirement); err != nil {
			return err
		}
		return receive(page)
	})
	if err != nil {
		return errors.Join(err, group.Wait())
	}
	session.storageVersion.Store(&storageVersion)
	group.Go(func() error { return session.run(ctx) })
	group.Go(func() error { return session.progress.answerProbes(ctx) })
	group.Go(func() error { return l.pollServer(ctx, session) })
	beats := heartbeat{LogTailer: l, session: session, delivered: delivered, requirement: requirement}
	group.Go(func() error { return beats.run(ctx) })
	return group.Wait()
}
