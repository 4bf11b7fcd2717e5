package splitter

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// The log must outlast a reader's failover, and should outlast a restart of a sink.
	minLogDuration         = 10 * time.Second
	comfortableLogDuration = 5 * time.Minute
	// diskFactor is the space that a replica needs per stored byte, with room for compaction and superseded rows.
	diskFactor = 2
	// indexBytesPerRow and copyBytesPerCoreSecond are rounded from docs/search-index.md.
	indexBytesPerRow       = 150
	copyBytesPerCoreSecond = 8e6
)

// nodeObservation is a node's answer to admin.MethodDescribeNode.
type nodeObservation struct {
	controller.NodeRecord
	admin.NodeDescription
	err error
}

func (s *Service) serveCheck(ctx context.Context, _ string, _ admin.Empty) (admin.CheckResult, error) {
	o, nodes, reachability := s.observeParties(ctx, statusTimeout)
	// A party that is busy or has just started is not down.
	if reachability.Severity == admin.SeverityFailure && wait.Sleep(ctx, time.Second) {
		o, nodes, reachability = s.observeParties(ctx, storeTimeout)
	}
	findings := []admin.Finding{reachability, checkDescriptors(nodes)}
	if shortage := describeReplicaShortage(s.Cluster, o.State); shortage != "" {
		findings = append(findings, newFinding("replicas", admin.SeverityFailure, replicaShortageFix, "%s", shortage))
	}
	if s.Hooks.Check != nil {
		findings = append(findings, s.Hooks.Check(ctx)...)
	}
	if total := &o.stores[0]; total.err == nil {
		sample, err := s.sampleRows(ctx, total)
		findings = append(findings,
			s.checkSchema(nodes, err), s.checkDisk(o, nodes), checkRetention(&total.statistics),
			s.checkSkew(sample, total.statistics.HotShardKeys),
		)
		// A back end that has measured its own speed has a better estimate.
		if !slices.ContainsFunc(findings, func(finding admin.Finding) bool { return finding.Name == "duration" }) {
			findings = append(findings, estimateDuration(&total.statistics, nodes))
		}
	}
	hasFailed := slices.ContainsFunc(findings, func(finding admin.Finding) bool { return finding.Severity == admin.SeverityFailure })
	return admin.CheckResult{HasPassed: !hasFailed, Findings: findings}, nil
}

// observeParties queries the controller, the stores and the nodes, and returns the finding on their reachability.
func (s *Service) observeParties(ctx context.Context, timeout time.Duration) (*observation, []nodeObservation, admin.Finding) {
	o := s.observe(ctx, timeout)
	nodes := mapParallel(o.State.ListNodes(s.Cluster), func(record controller.NodeRecord) nodeObservation {
		description, err := s.describeNode(ctx, record.Address)
		return nodeObservation{record, description, err}
	})
	return o, nodes, checkReachability(o, nodes, s.Cluster.PostgreSQL != nil)
}

func newFinding(name string, severity admin.Severity, fix, format string, args ...any) admin.Finding {
	return admin.Finding{Name: name, Severity: severity, Message: fmt.Sprintf(format, args...), Fix: fix}
}

// checkReachability leaves PostgreSQL tables to Hooks.Check, which can tell a closed port from a missing privilege.
func checkReachability(o *observation, nodes []nodeObservation, usesPostgreSQL bool) admin.Finding {
	var silent []string
	for _, node := range nodes {
		if node.err != nil {
			silent = append(silent, "node "+node.Name+" at "+node.Address)
		}
	}
	if o.controllerErr != nil {
		silent = append(silent, "the controller")
	}
	stores := slices.DeleteFunc(slices.Clone(o.stores), func(store storeObservation) bool {
		return !store.target.IsProjected && (usesPostgreSQL || store.target.Log == change.NoLog)
	})
	for _, store := range stores {
		if store.err != nil {
			silent = append(silent, store.target.Name)
		}
	}
	if len(silent) > 0 {
		return newFinding("reachability", admin.SeverityFailure, "start the nodes that are down (`tablesplit cluster up` on a local cluster), and open their ports",
			"%d parties do not answer: %s", len(silent), strings.Join(silent[:min(len(silent), 6)], ", "))
	}
	return newFinding("reachability", admin.SeverityOK, "", "all %d nodes and %d stores answer", len(nodes), len(stores))
}

func (s *Service) checkSchema(nodes []nodeObservation, sampleErr error) admin.Finding {
	for _, node := range nodes {
		if node.err == nil && node.LayoutHash != s.Cluster.HashLayout() {
			return newFinding("schema", admin.SeverityFailure, "give every host the same cluster.yaml", "node %s has another schema or shard count than node %s", node.Name, s.NodeName)
		}
	}
	if sampleErr != nil {
		return newFinding("schema", admin.SeverityFailure, "make the schema in cluster.yaml match the table", "a sample of the rows cannot be read: %v", sampleErr)
	}
	definition := s.Cluster.Schema
	return newFinding("schema", admin.SeverityOK, "", "%s has %d columns, primary key (%s) and shard key %s on every node",
		definition.Table, len(definition.Columns), strings.Join(definition.PrimaryKey, ", "), definition.ShardKey)
}

// checkDisk assumes that the nodes of one host share a file system.
func (s *Service) checkDisk(o *observation, nodes []nodeObservation) admin.Finding {
	source := o.stores[0].statistics
	stored := min(source.RowBytes, max(source.DiskBytes, source.RowBytes/2))
	needed := map[config.Role]int64{config.RoleShard: stored, config.RoleSearch: source.RowCount * indexBytesPerRow}
	for _, store := range o.stores[1:] {
		role := config.RoleShard
		if store.target.IsProjected {
			role = config.RoleSearch
		}
		if store.state != nil && store.state.IsComplete() {
			needed[role] = 0
		}
	}
	neededByHost, freeByHost := map[string]int64{}, map[string]int64{}
	for _, node := range nodes {
		if host := cmp.Or(node.Host, "this host"); node.err == nil {
			freeByHost[host] = node.FreeDiskBytes
			for _, role := range node.Roles {
				neededByHost[host] += needed[role] * diskFactor * config.ReplicaCount / int64(max(1, len(s.Cluster.ListNodes(role))))
			}
		}
	}
	if len(freeByHost) == 0 {
		return newFinding("disk", admin.SeverityFailure, "start the nodes", "no node reports its free space")
	}
	host := slices.MinFunc(slices.Sorted(maps.Keys(freeByHost)), func(a, b string) int {
		return cmp.Compare(freeByHost[a]-neededByHost[a], freeByHost[b]-neededByHost[b])
	})
	finding := newFinding("disk", admin.SeverityOK, "", "the copy needs about %s on %s, which has %s free",
		config.ByteSize(neededByHost[host]).Approximate(), host, config.ByteSize(freeByHost[host]).Approximate())
	if freeByHost[host] < neededByHost[host] {
		finding.Severity, finding.Fix = admin.SeverityFailure, "free some space there, or add hosts with `tablesplit cluster add`"
	} else if freeByHost[host] < neededByHost[host]+int64(s.Cluster.SpoolLimit+s.Cluster.LogLimit) {
		finding.Severity, finding.Fix = admin.SeverityWarning, "a full log and spool would not fit as well: free some space, or lower log_limit and spool_limit"
	}
	return finding
}

func checkRetention(source *change.Statistics) admin.Finding {
	limit := config.ByteSize(source.LogByteLimit).Approximate()
	if source.LogBytesPerSecond <= 0 || source.LogByteLimit <= 0 {
		return newFinding("retention", admin.SeverityOK, "", "there are no writes now to compare with the log's limit; check again at peak load")
	}
	duration := time.Duration(min(float64(source.LogByteLimit)/source.LogBytesPerSecond, 1e9)) * time.Second
	finding := newFinding("retention", admin.SeverityOK, "", "at %.0f writes/s the log's limit of %s covers %s of lag; the length of the copy does not count",
		source.WritesPerSecond, limit, duration)
	if duration < comfortableLogDuration {
		enough := config.ByteSize(source.LogBytesPerSecond*comfortableLogDuration.Seconds())>>30 + 1
		finding.Severity = admin.SeverityWarning
		finding.Fix = fmt.Sprintf("set log_limit to %s and restart the source's nodes one by one; a reader that is down for longer costs a repair", enough<<30)
	}
	if duration < minLogDuration {
		finding.Severity = admin.SeverityFailure
	}
	return finding
}

func estimateDuration(source *change.Statistics, nodes []nodeObservation) admin.Finding {
	coresByHost, coreCount := map[string]int{}, 0
	for _, node := range nodes {
		if node.HasRole(config.RoleSplitter) {
			coresByHost[node.Host] = node.CoreCount
		}
	}
	for _, count := range coresByHost {
		coreCount += count
	}
	duration := time.Duration(1+float64(source.RowBytes)/copyBytesPerCoreSecond/float64(max(1, coreCount))) * time.Second
	return newFinding("duration", admin.SeverityOK, "", "about %d rows (%s) on %d cores: an estimated %s to copy and verify, if disks and network keep up",
		source.RowCount, config.ByteSize(source.RowBytes).Approximate(), coreCount, duration)
}

func (s *Service) describeNode(ctx context.Context, address string) (admin.NodeDescription, error) {
	return rpc.CallJSON[admin.NodeDescription](admin.Empty{}, func(body []byte) ([]byte, error) {
		return s.getPool().Call(ctx, address, 0, admin.MethodDescribeNode, body)
	})
}
