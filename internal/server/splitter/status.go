package splitter

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/stream"
)

const (
	// statusTimeout limits the wait for any one party. Status reports those that do not answer.
	statusTimeout    = 1500 * time.Millisecond
	statusEventCount = 20
	hotShardKeyCount = 10
	// lagLimit is the promised maximum lag.
	lagLimit = 5 * time.Second
)

// observation is what the cluster's parties answered at about one moment.
type observation struct {
	controller.Description
	controllerErr error
	reports       []*report
	queries       *admin.QueryReport
	// stores is in the order of Topology.Targets.
	stores []storeObservation
	// storeProblems collects the problems of single stores and streams.
	storeProblems problemSet
}

type storeObservation struct {
	target change.Target
	// state is nil if err is set.
	state      *change.State
	statistics change.Statistics
	err        error
}

func (s *Service) observe(ctx context.Context, timeout time.Duration) *observation {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o := &observation{}
	var group sync.WaitGroup
	group.Go(func() {
		if o.Description, o.controllerErr = s.Controller.Describe(ctx, statusEventCount); o.controllerErr != nil {
			o.State = s.getState()
		}
	})
	group.Go(func() { o.reports = s.collectReports(ctx) })
	group.Go(func() { o.queries = s.collectQueries(ctx, admin.QueriesRequest{MaxRefusedCount: statusQueryCount}) })
	o.stores = mapParallel(s.Topology.Targets, func(target change.Target) storeObservation {
		store := storeObservation{target: target}
		store.statistics, store.err = target.Sink.GetStatistics(ctx)
		switch {
		case store.err != nil:
		case store.statistics.WritesPerSecond > 0:
			// The exact head of a busy log can cost a commit, and would be out of date by the time of the reply.
			store.state, store.err = change.PollState(ctx, target.Sink)
		default:
			store.state, store.err = target.Sink.GetState(ctx)
		}
		return store
	})
	group.Wait()
	return o
}

func (s *Service) serveStatus(ctx context.Context, _ string, _ admin.Empty) (*admin.Status, error) {
	return s.buildStatus(ctx), nil
}

func (s *Service) buildStatus(ctx context.Context) *admin.Status {
	o := s.observe(ctx, statusTimeout)
	status := &admin.Status{
		Time: time.Now().UTC(), Table: s.Cluster.Schema.Table, LastVerify: o.State.LastVerify, Events: o.Events, Problems: []string{},
	}
	for _, member := range s.Cluster.ListGroupMembers() {
		if member.IsReference() {
			status.ReferenceTables = append(status.ReferenceTables, member.Name)
		} else {
			status.ColocatedTables = append(status.ColocatedTables, member.Name)
		}
	}
	status.Queries = o.queries
	s.addNodes(status, o)
	status.ClusterVersion = s.Controller.Version().GetActive()
	if status.ClusterVersion < clusterversion.Newest {
		status.OutdatedNodes = o.ListOutdatedNodes(s.Cluster)
	}
	if active := o.State.GetOperation(); active != nil && active.LastError != "" {
		addProblem(status, "%s", describeOperation(active))
	}
	s.addShards(status, o)
	addSinks(status, o)
	s.addLogs(status, o)
	s.addHaltedComparisons(o)
	o.storeProblems.appendTo(status)
	addCopy(status, o)
	addVerification(status, o)
	addLostWrites(status, o)
	status.Phase = derivePhase(status, o.State)
	status.Cutover, status.Rollback = s.assessHandoff(ctx, o, status, true), s.assessHandoff(ctx, o, status, false)
	status.NextStep = suggestNextStep(status, o.State)
	return status
}

func (s *Service) addNodes(status *admin.Status, o *observation) {
	if o.controllerErr != nil {
		addProblem(status, "the controller does not answer, so commands will fail; writes and streams continue: %v", o.controllerErr)
		return
	}
	for _, name := range slices.Sorted(maps.Keys(o.Health)) {
		if health := o.Health[name]; o.State.Nodes[name].IsRemoved && health.HasReported && health.IsAlive() {
			addProblem(status, "node %[1]s is removed, and runs unused: stop it, or admit it again with `tablesplit cluster drain %[1]s --cancel`", name)
		}
	}
	replicaCounts := map[string]int{}
	for _, members := range o.State.ListGroups(s.Cluster) {
		for _, member := range members {
			replicaCounts[member]++
		}
	}
	if shortage := describeReplicaShortage(s.Cluster, o.State); shortage != "" {
		addProblem(status, "%s: %s", shortage, replicaShortageFix)
	}
	leaseCounts := map[string]int{}
	if o.State.IsStarted {
		for _, lease := range o.State.Leases {
			leaseCounts[lease.Node]++
		}
	}
	for _, record := range o.State.ListNodes(s.Cluster) {
		health := o.Health[record.Name]
		node := admin.NodeStatus{
			Name: record.Name, Roles: record.ListRoleNames(), Address: record.Address,
			IsAlive: health.IsAlive(), IsDraining: record.IsDraining, ReplicaCount: replicaCounts[record.Name], LeaseCount: leaseCounts[record.Name],
		}
		if node.IsAlive {
			for _, group := range health.Leads {
				node.Leads = append(node.Leads, routing.FormatGroup(group))
			}
			if health.Problem != "" {
				addProblem(status, "node %s %s", node.Name, health.Problem)
			}
		} else {
			addProblem(status, "node %s is down: last heard %s ago", node.Name, health.Silence.Round(time.Second))
		}
		status.Nodes = append(status.Nodes, node)
	}
}

// addShards takes each shard's ownership from whichever of its two sides knows the higher epoch.
func (s *Service) addShards(status *admin.Status, o *observation) {
	status.Shards = make([]admin.ShardStatus, s.Cluster.Shards)
	for i := range status.Shards {
		status.Shards[i] = admin.ShardStatus{Shard: i, WriteSide: admin.WriteSideUnknown}
	}
	for _, store := range o.stores {
		if store.err != nil || store.target.Log == change.NoLog {
			continue
		}
		for i := range store.state.Shards {
			known := &store.state.Shards[i]
			shard := &status.Shards[known.Shard]
			if known.Epoch > shard.Epoch || known.Epoch == shard.Epoch && store.state.Owns(known) {
				shard.Epoch, shard.IsFenced, shard.WriteSide = known.Epoch, known.Fence != 0, admin.WriteSideShard
				if change.OwnerLog(known.Shard, known.Epoch) == change.TotalLog {
					shard.WriteSide = admin.WriteSideTotal
				}
			}
		}
	}
}

func addSinks(status *admin.Status, o *observation) {
	for _, store := range o.stores {
		sink := admin.SinkStatus{Name: store.target.Name, IsPaused: o.State.IsPaused(store.target.Name), Statistics: store.statistics}
		if store.err != nil {
			sink.Error = store.err.Error()
			o.storeProblems.add("%s is unreachable: %v", sink.Name, store.err)
		} else {
			sink.IsComplete = store.state.IsComplete()
			addHeldRows(status, &sink)
			if store.statistics.Problem != "" {
				o.storeProblems.add("%s %s", sink.Name, store.statistics.Problem)
			}
			status.EchoedChangeCount += store.state.EchoedChangeCount
		}
		status.WritesPerSecond += store.statistics.WritesPerSecond
		status.Sinks = append(status.Sinks, sink)
	}
	// A shard key is written on one side, so each store's shares only need rescaling to the whole.
	for i := range status.Sinks {
		statistics := &status.Sinks[i].Statistics
		for _, key := range statistics.HotShardKeys {
			if statistics.WritesPerSecond > 0 {
				key.Share *= statistics.WritesPerSecond / status.WritesPerSecond
				status.HotShardKeys = append(status.HotShardKeys, key)
			}
		}
		statistics.HotShardKeys = nil
	}
	slices.SortFunc(status.HotShardKeys, func(a, b change.HotShardKey) int { return cmp.Compare(b.Share, a.Share) })
	status.HotShardKeys = status.HotShardKeys[:min(len(status.HotShardKeys), hotShardKeyCount)]
}

// addLogs adds each log with its current reader, and the lags that the reader measures.
func (s *Service) addLogs(status *admin.Status, o *observation) {
	readers, sinkIndexes := findReaders(o.State, o.reports), map[string]int{}
	for i, sink := range status.Sinks {
		sinkIndexes[sink.Name] = i
	}
	status.IsStreaming = o.State.IsStarted
	for _, store := range o.stores {
		id := store.target.Log
		if id == change.NoLog {
			continue
		}
		log := admin.LogStatus{Name: id.String(), ReaderNode: o.State.Leases[controller.GetReaderLease(id)].Node}
		if store.state != nil {
			log.Head = store.state.Head
		}
		if reader := readers[id]; reader != nil {
			log.SpoolBytes, log.TailedCount = reader.SpoolBytes, reader.TailedCount
			log.RetentionMarginSeconds = estimateRetentionMargin(&store, addReaderLags(status, o, reader, sinkIndexes))
		} else if o.State.IsStarted {
			status.IsStreaming = false
			o.storeProblems.add("the log of %s has no running reader", id)
			unknown := &stream.Status{Log: id}
			for _, target := range s.Topology.ListFollowers(id) {
				unknown.Sinks = append(unknown.Sinks, stream.SinkStatus{Name: target.Name, IsLagInherited: true})
			}
			addReaderLags(status, o, unknown, sinkIndexes)
		}
		status.Logs = append(status.Logs, log)
	}
	for _, sink := range status.Sinks {
		if status.MaxLagSeconds = max(status.MaxLagSeconds, sink.LagSeconds); sink.LagSeconds > lagLimit.Seconds() {
			o.storeProblems.add("%s lags by %.0f s", sink.Name, sink.LagSeconds)
		}
	}
}

// addReaderLags returns the lowest cursor of the reader's sinks.
func addReaderLags(status *admin.Status, o *observation, reader *stream.Status, sinkIndexes map[string]int) uint64 {
	if reader.LastError != "" {
		status.IsStreaming = false
		o.storeProblems.add(readerProblemPrefix+"%s: %s", reader.Log, reader.LastError)
	}
	lowest, recorded := reader.Head, o.State.LagStarts.ComputeLags(status.Time)
	for _, progress := range reader.Sinks {
		if progress.IsLagInherited {
			progress.Lag = max(progress.Lag, recorded.FindMax(progress.Name))
		}
		index := sinkIndexes[progress.Name]
		sink := &status.Sinks[index]
		sink.LagSeconds = max(sink.LagSeconds, progress.Lag.Seconds())
		sink.RejoinCount += int(progress.RejoinCount)
		if progress.LastError != "" && sink.Error == "" {
			sink.Error = progress.LastError
			o.storeProblems.add("the stream from %s to %s: %s", reader.Log, sink.Name, progress.LastError)
		}
		if status.IsStreaming = status.IsStreaming && progress.IsConnected; progress.IsConnected {
			lowest = min(lowest, progress.Cursor)
		} else if isRunning := reader.Term != 0; isRunning && sink.Error == "" && !progress.IsPaused {
			o.storeProblems.add("the stream from %s to %s is connecting", reader.Log, sink.Name)
		}
		shards := o.stores[index].target.Shards
		if reader.Log != change.TotalLog {
			shards = []int{int(reader.Log)}
		}
		for _, shard := range shards {
			status.Shards[shard].LagSeconds = max(status.Shards[shard].LagSeconds, progress.Lag.Seconds())
		}
	}
	return lowest
}

// estimateRetentionMargin assumes that the log's records are of about one size.
func estimateRetentionMargin(store *storeObservation, lowestCursor uint64) *float64 {
	statistics := &store.statistics
	if store.state == nil || statistics.LogBytesPerSecond <= 0 || statistics.LogByteLimit <= 0 {
		return nil
	}
	recordCount := max(1, store.state.CountPositionsAfter(statistics.LogStart))
	heldShare := float64(store.state.CountPositionsAfter(lowestCursor)) / float64(recordCount)
	return new(max(0, float64(statistics.LogByteLimit)-heldShare*float64(statistics.LogBytes)) / statistics.LogBytesPerSecond)
}
