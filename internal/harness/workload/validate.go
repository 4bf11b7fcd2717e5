package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const (
	maxRows          = 1 << 31
	maxShards        = 1024
	maxNodesPerRole  = 256
	maxAccounts      = 10_000_000
	maxClients       = math.MaxUint16
	maxRate          = 1e7
	maxExpandedSteps = 100_000
)

// problems collects every mistake in a workload, so that one run reports them all.
type problems []error

func (p *problems) require(condition bool, format string, arguments ...any) {
	if !condition {
		*p = append(*p, fmt.Errorf(format, arguments...))
	}
}

func requireRange[T ~int | ~int64 | ~float64](p *problems, key string, value, lowest, highest T) {
	p.require(value >= lowest && value <= highest, "%s is %v: expected %v to %v", key, value, lowest, highest)
}

func requireOneOf[T ~string](p *problems, key string, value T, allowed []T) {
	p.require(slices.Contains(allowed, value), "%s is %q: expected one of %s", key, value, joinNames(allowed))
}

// Validate returns an error that names each key with an invalid value.
func (s *Spec) Validate() error {
	var p problems
	requireRange(&p, "rows", s.Rows, 0, maxRows-1)
	requireRange(&p, "shards", s.Shards, 1, maxShards)
	requireRange(&p, "row_bytes.max", s.RowBytes.Max, 1, 1<<24)
	requireRange(&p, "row_bytes.mean", s.RowBytes.Mean, 1, s.RowBytes.Max)
	requireRange(&p, "compressibility", s.Compressibility, 0, 0.95)
	p.require(!s.HasGeneratedRows || s.Rows > 0 && s.KeyDistribution != RandomKeys && s.SQLClients == nil,
		"generated_rows needs rows above 0, a key_distribution other than random, and no sql_clients")
	requireRange(&p, "accounts.count", s.Accounts.Count, 1, maxAccounts)
	requireRange(&p, "accounts.zipf", s.Accounts.Zipf, 0, 10)
	requireOneOf(&p, "key_distribution", s.KeyDistribution, []string{SequentialKeys, SparseKeys, RandomKeys})
	requireRange(&p, "clients", s.Clients, 1, maxClients)
	requireRange(&p, "writes_per_second", s.WritesPerSecond, 0, maxRate)
	requireRange(&p, "reads_per_second", s.ReadsPerSecond, 0, maxRate)
	requireRange(&p, "searches_per_second", s.SearchesPerSecond, 0, maxRate)
	requireRange(&p, "accounts.hot_share", s.Accounts.HotShare, 0, 1)
	requireRange(&p, "mix.insert", s.Mix.Insert, 0, 1)
	requireRange(&p, "mix.update", s.Mix.Update, 0, 1)
	requireRange(&p, "mix.delete", s.Mix.Delete, 0, 1)
	requireRange(&p, "mix.reinsert", s.Mix.Reinsert, 0, 1)
	requireRange(&p, "row_selection.recent_share", s.RowSelection.RecentShare, 0, 1)
	requireRange(&p, "row_selection.hot_row_share", s.RowSelection.HotRowShare, 0, 1)
	requireRange(&p, "row_selection.hot_rows", s.RowSelection.HotRows, 0, s.Rows)
	requireRange(&p, "resend_share", s.ResendShare, 0, 1)
	requireRange(&p, "burst.factor", s.Burst.Factor, 0.001, 1000)
	requireRange(&p, "burst.length", s.Burst.Length, 0, s.Burst.Every)
	sum := s.Mix.Insert + s.Mix.Update + s.Mix.Delete + s.Mix.Reinsert
	p.require(math.Abs(sum-1) < 0.011, "mix sums to %.3f with the defaults of omitted keys: expected 1", sum)
	p.require(s.RowSelection.HotRowShare == 0 || s.RowSelection.HotRows > 0, "row_selection.hot_row_share needs row_selection.hot_rows above 0")
	p.require(s.SourceLogRetention > 0, "source_log_retention must be above 0")
	p.require(s.Baseline > 0, "baseline must be above 0")
	p.require(s.Cluster.LogRetention == 0, "cluster.log_retention is set by source_log_retention")
	for role, count := range s.Cluster.Nodes {
		requireOneOf(&p, "a key of cluster.nodes", role, config.Roles)
		requireRange(&p, "cluster.nodes."+string(role), count, 0, maxNodesPerRole)
	}
	if sql := s.SQLClients; sql != nil {
		requireRange(&p, "sql_clients.connections", sql.Connections, 0, maxClients)
		p.require(!sql.Proxy || !sql.Pooler && sql.PoolerPort == 0 && sql.DirectShare == 0 && sql.StaleShare == 0,
			"sql_clients.proxy excludes pooler, pooler_port, direct_share and stale_share")
		p.require(!sql.Group || sql.Proxy && !sql.Batches, "sql_clients.group needs proxy, and excludes batches")
		requireRange(&p, "sql_clients.direct_share", sql.DirectShare, 0, 1)
		requireRange(&p, "sql_clients.stale_share", sql.StaleShare, 0, 1)
		p.require(!sql.Pooler || sql.PoolerPort == 0, "sql_clients takes either pooler or pooler_port")
	}
	p.require(s.StepTimeout > 0, "step_timeout must be above 0")
	p.require(s.ClientTimeout > 0, "client_timeout must be above 0")
	p.require(len(s.Steps) > 0, "steps is empty")
	p.require(s.validateSteps(&p, "steps", s.Steps) <= maxExpandedSteps, "steps expands to more than %d steps", maxExpandedSteps)
	if len(p) == 0 {
		s.validateFaults(&p)
	}
	return errors.Join(p...)
}

// validateSteps returns the expanded length of steps, or a number above maxExpandedSteps.
func (s *Spec) validateSteps(p *problems, path string, steps []Step) int {
	length := 0
	for index, step := range steps {
		key := fmt.Sprintf("%s[%d] (%s)", path, index, step.Name)
		length++
		switch step.Name {
		case StepWait:
			p.require(step.Duration > 0, "%s needs a duration above 0, such as {wait: 5s}", key)
		case StepThrottle:
			p.require(step.RowsPerSecond >= 0, "%s needs rows per second, or 0 for no cap", key)
		case StepPause, StepResume, StepRebuild:
			shard, isShard := ParseShardTarget(step.Target)
			isValid := isShard && shard < s.Shards || step.Target == "search" || step.Target == "total" || step.Target == "copy" && step.Name != StepRebuild
			p.require(isValid, "%s has target %q: expected search, total, shard/N with N below %d or, except for rebuild, copy", key, step.Target, s.Shards)
		case StepRepeat:
			requireRange(p, key+".count", step.Count, 1, maxExpandedSteps)
			length += min(step.Count, maxExpandedSteps) * s.validateSteps(p, key+".steps", step.Steps)
		default:
			for _, shard := range step.Shards {
				requireRange(p, key+".shards", shard, 0, s.Shards-1)
			}
		}
	}
	return min(length, maxExpandedSteps+1)
}

// ParseShardTarget returns N for the step target "shard/N".
func ParseShardTarget(target string) (int, bool) {
	digits, found := strings.CutPrefix(target, "shard/")
	shard, err := strconv.Atoi(digits)
	return shard, found && err == nil && shard >= 0
}

func (s *Spec) validateFaults(p *problems) {
	steps, targets := ExpandSteps(s.Steps), slices.Concat(SingleNodeTargets, multiNodeTargets)
	for index, fault := range s.Faults {
		key := fmt.Sprintf("faults[%d]", index)
		p.require(fault.FindStep(steps) >= 0, "%s would never fire: steps has no %q number %d", key, fault.During, max(fault.Occurrence, 1))
		requireOneOf(p, key+".action", fault.Action, allActions)
		if fault.Target != TargetCaller || fault.At == "" {
			requireOneOf(p, key+".target", fault.Target, targets)
		}
		p.require(fault.Action != ActionUpgrade || fault.Target == TargetAll, "%s needs target all for action upgrade", key)
		if fault.Action == ActionRecover {
			requireOneOf(p, key+".target", fault.Target, ReplicaTargets)
		}
		p.require(fault.After >= 0 && fault.Duration >= 0, "%s has a negative after or duration", key)
		p.require(!fault.Action.LosesDisk() || !slices.Contains(multiNodeTargets, fault.Target) || fault.Target == TargetAllSplitters,
			"%s would destroy every replica: %s needs a single-node target", key, fault.Action)
		if fault.Direction != "" {
			requireOneOf(p, key+".direction", fault.Direction, Directions)
			p.require(fault.Action == ActionPartition, "%s.direction applies only to action partition", key)
		}
		if fault.At != "" {
			phases, isHandoff := CommandPhases, fault.During == StepCutover || fault.During == StepRollback
			if isHandoff {
				phases = HandoffPhases
			}
			requireOneOf(p, key+".at", fault.At, phases)
			p.require(fault.After == 0 && (isHandoff || slices.Contains(CommandSteps, fault.During)),
				"%s.at applies only to cutover, rollback, %s, and without after", key, joinNames(CommandSteps))
		}
	}
	p.require(!s.UsesAction(ActionRecover) || Fault{During: StepAbort}.FindStep(steps) < 0,
		"action recover ends with a start and a verify, so steps cannot have an abort")
	if random := s.RandomFaults; random != nil {
		p.require(random.MeanGap > 0 && random.MaxDuration > 0, "random_faults needs mean_gap and max_duration above 0")
		for _, action := range random.Actions {
			requireOneOf(p, "random_faults.actions", action, allActions)
			p.require(action != ActionUpgrade, "random_faults.actions has upgrade, which happens once: put it in faults")
		}
		for _, target := range random.Targets {
			requireOneOf(p, "random_faults.targets", target, targets)
		}
	}
}
