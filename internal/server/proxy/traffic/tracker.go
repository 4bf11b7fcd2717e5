package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	// maxTransactionLength limits the distinct statements in the shape of a transaction.
	maxTransactionLength = 32
	maxPreparedCount     = 100
	// maxRetainedCount is the length of the longest list of keys that an idle session keeps allocated.
	maxRetainedCount = 16
)

// Tracker applies R25's rules for transactions to one session, as if every shard were cut over.
// It is not safe for concurrent use.
type Tracker struct {
	// DefaultIsolation and HasNamedKey are the session's default_transaction_isolation, and whether route.KeySetting
	// has a value. The Tracker follows SET of either, but cannot see their other sources.
	DefaultIsolation route.Isolation
	HasNamedKey      bool
	// StateRefusal applies to the next statement if that changes a shard, which lacks some state of the session.
	StateRefusal *route.Refusal

	recorder    *Recorder
	prepared    map[string]route.Statement
	target      route.Target
	transaction transaction
}

type side uint8

const (
	noSide side = iota
	sourceSide
	shardSide
)

type transaction struct {
	isolation   route.Isolation
	hasNamedKey bool
	// plans has the distinct statements that use tables, and fingerprint their hash.
	plans          []*route.Plan
	fingerprint    uint64
	statementCount int
	lastTime       int64

	bound side
	// A transaction that is bound to a shard has one of its keys, or lookups that have not been sampled, or neither.
	keys    []string
	lookups []route.RowLookup

	// startTimeSide has first returned or stored now(). lastSide has run the last statement.
	startTimeSide, lastSide side
	hasReturnedStartTime    bool

	readsShard, readsAcrossShards bool
	// refusal is the first that the statements cause together. hasRefusedStatement means that one is refused by itself.
	refusal             *route.Refusal
	hasRefusedStatement bool
}

// NewTracker returns the Tracker for a new session.
func (r *Recorder) NewTracker() *Tracker { return &Tracker{recorder: r} }

// RecordStatement must precede the statement's execution. It can wait up to maxSampleDelay for the source.
func (t *Tracker) RecordStatement(statement route.Statement, parameters []route.Parameter) {
	switch statement.Kind { //nolint:exhaustive // The other kinds may use tables.
	case route.Transaction:
		t.transaction.isolation = cmp.Or(statement.Isolation, t.transaction.isolation)
		if statement.Control == route.TwoPhase && t.transaction.bound == shardSide {
			t.transaction.addPlan(statement.Plan)
			t.transaction.refusal = cmp.Or(t.transaction.refusal, route.ErrTwoPhase)
		}
		if statement.Control == route.Commit || statement.Control == route.Rollback {
			t.EndTransaction()
		}
	case route.Setting:
		t.recordSetting(statement)
	case route.Prepare:
		if t.prepared == nil || len(t.prepared) >= maxPreparedCount {
			t.prepared = map[string]route.Statement{}
		}
		t.prepared[statement.Name] = statement.GetPrepared()
	case route.Execute:
		arguments, err := statement.GetArguments(parameters)
		if prepared, isKnown := t.prepared[statement.Name]; isKnown && err == nil {
			t.recordUse(prepared, arguments)
		}
	default:
		t.recordUse(statement, parameters)
	}
}

func (t *Tracker) recordSetting(statement route.Statement) {
	value, _ := statement.GetSettingValue()
	switch statement.Name {
	case route.KeySetting:
		if t.transaction.hasNamedKey = value != ""; !statement.Has(route.IsLocal) {
			t.HasNamedKey = value != ""
		}
	case "transaction", "transaction_isolation":
		t.transaction.isolation = cmp.Or(statement.Isolation, route.ParseIsolation(value), t.transaction.isolation)
	case "default_transaction_isolation":
		t.DefaultIsolation = route.ParseIsolation(value)
	}
}

func (t *Tracker) recordUse(statement route.Statement, parameters []route.Parameter) {
	current := &t.transaction
	current.lastTime = time.Now().UnixNano()
	if statement.Kind != route.Tableless && statement.Kind != route.Cursor || statement.Has(route.ReturnsStartTime) {
		current.addPlan(statement.Plan)
	}
	kind, refusal := t.classify(statement, parameters)
	if kind == route.CrossShardRead && statement.Has(route.ReadsSystemColumn) {
		refusal = route.ErrSystemColumn
	}
	if statement.Has(route.WritesShard | route.LocksShard) {
		refusal = cmp.Or(refusal, t.StateRefusal)
	}
	if statement.Has(route.MayLockShard) {
		refusal = cmp.Or(refusal, route.ErrHiddenWrite)
	}
	result := verdict{route: kind.String()}
	if refusal != nil {
		result, current.hasRefusedStatement = newRefusedVerdict(refusal), true
	} else {
		current.refusal = cmp.Or(current.refusal, t.bind(kind, statement.Plan), t.useStartTime(kind, statement.Plan))
	}
	t.recorder.statements.record(statement.Fingerprint, result, []*route.Plan{statement.Plan}, current.lastTime)
	if cap(t.target.Keys) > maxRetainedCount || len(t.target.Lookups) > 0 || len(t.target.AssignedKeys) > 1 {
		t.target = route.Target{}
	}
}

func (t *transaction) addPlan(plan *route.Plan) {
	const multiplier = 0x9e3779b97f4a7c15
	t.statementCount++
	if len(t.plans) < maxTransactionLength && !slices.ContainsFunc(t.plans, func(known *route.Plan) bool {
		return known.Fingerprint == plan.Fingerprint
	}) {
		t.plans, t.fingerprint = append(t.plans, plan), (t.fingerprint+plan.Fingerprint)*multiplier
	}
}

// classify returns the route of one execution, and sets t.target.
func (t *Tracker) classify(statement route.Statement, parameters []route.Parameter) (route.Kind, *route.Refusal) {
	err := statement.Resolve(parameters, &t.target)
	if statement.Has(route.AcceptsNamedKey) {
		if _, hasComment := statement.NamedKey(); hasComment || t.HasNamedKey || t.transaction.hasNamedKey {
			if err != nil {
				return route.Refused, route.ErrUnknownValue
			}
			return route.Keyed, nil
		}
	}
	if statement.Kind != route.Keyed && statement.Kind != route.Lookup {
		return statement.Kind, statement.Refusal
	}
	writes := statement.Has(route.WritesShard | route.LocksShard)
	if writes {
		t.sampleAssignedParents(statement.Fingerprint)
		t.sampleLookups()
	}
	keys, assignedKeys := t.target.Keys, t.target.AssignedKeys
	switch {
	case err != nil && writes:
		return route.Refused, route.ErrUnknownValue
	case err != nil || t.spansShards(keys, keys):
		if writes {
			return route.Refused, route.ErrSeveralShards
		}
		return route.CrossShardRead, nil
	case len(keys) > 0 && len(assignedKeys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		return slices.Contains(assignedKeys, key)
	}):
		return route.Refused, route.ErrKeyChange
	}
	return statement.Kind, nil
}

// sampleAssignedParents may give a write that sets a row's parent the keys of both.
func (t *Tracker) sampleAssignedParents(fingerprint uint64) {
	target := &t.target
	if len(target.AssignedParents) == 0 {
		return
	}
	keys := t.recorder.sampleKeys(fingerprint, t.transaction.lastTime, target.Lookups, target.AssignedParents)
	if keys != nil {
		target.Keys, target.Lookups, target.AssignedKeys = append(target.Keys, keys[0]...), nil, keys[1]
	}
}

// sampleLookups may replace the lookups of a write, and those of its transaction, with their keys.
func (t *Tracker) sampleLookups() {
	current, target := &t.transaction, &t.target
	hasSeveralRows := len(target.Lookups) > 1 || len(target.Lookups) == 1 &&
		(len(target.Keys)+len(target.AssignedKeys)+len(current.keys) > 0 || len(target.Lookups[0].Values[0]) > 1)
	if !hasSeveralRows && (len(current.lookups) == 0 || isSameLookup(current.lookups, target.Lookups)) {
		return
	}
	shapeHash := current.fingerprint + uint64(min(current.statementCount, maxTransactionLength))
	if keys := t.recorder.sampleKeys(shapeHash, current.lastTime, current.lookups, target.Lookups); keys != nil {
		current.keys, current.lookups = append(current.keys, keys[0]...), nil
		target.Keys, target.Lookups = append(target.Keys, keys[1]...), nil
	}
}

func isSameLookup(a, b []route.RowLookup) bool {
	return len(a) == 1 && len(b) == 1 && slices.Equal(a[0].Columns, b[0].Columns) &&
		slices.EqualFunc(a[0].Values, b[0].Values, slices.Equal)
}

// spansShards reports whether one of keys is in another shard than the first of others.
func (t *Tracker) spansShards(keys, others []string) bool {
	shardCount := t.recorder.options.ShardCount
	return len(others) > 0 && slices.ContainsFunc(keys, func(key string) bool {
		return key != others[0] && pgroute.ComputeShard(key, shardCount) != pgroute.ComputeShard(others[0], shardCount)
	})
}

// bind applies a statement to the transaction, and returns the refusal that it gets there.
func (t *Tracker) bind(kind route.Kind, plan *route.Plan) *route.Refusal {
	const needsNoSnapshot = route.UsesAdvisoryLock | route.Notifies | route.UsesSequence
	current := &t.transaction
	isOnShard := kind == route.Keyed || kind == route.Lookup
	current.readsShard = current.readsShard || isOnShard
	current.readsAcrossShards = current.readsAcrossShards || kind == route.CrossShardRead
	hasSnapshot := cmp.Or(current.isolation, t.DefaultIsolation) > route.ReadCommitted
	var needed side
	var refusal *route.Refusal
	switch {
	case isOnShard && plan.Has(route.WritesShard|route.LocksShard):
		needed, refusal = shardSide, route.ErrTwoSides
	case plan.Has(route.WritesSource) && (kind != route.CrossShardRead || len(plan.Tables) > 0):
		// Otherwise the write is only a possibility of unknown code.
		needed, refusal = sourceSide, route.ErrTwoSides
	case kind == route.CrossShardRead && current.bound == shardSide:
		return route.ErrReadAfterWrite
	case !hasSnapshot, current.bound == shardSide && !isOnShard && plan.Has(needsNoSnapshot):
		return nil
	case isOnShard && current.bound != sourceSide:
		needed, refusal = shardSide, route.ErrSnapshotOnOtherSide
	case plan.Has(route.NeedsSource|route.ReadsShard) || plan.Has(route.ReadsReference) && current.bound == noSide:
		needed, refusal = sourceSide, route.ErrSnapshotOnOtherSide
	default:
		return nil
	}
	if current.bound = cmp.Or(current.bound, needed); current.bound != needed {
		return refusal
	}
	if needed == shardSide && t.spansShards(t.target.Keys, current.keys) {
		return refusal
	}
	if needed == shardSide && len(current.keys) == 0 {
		if len(t.target.Keys) > 0 {
			current.keys = append(current.keys, t.target.Keys[0])
		} else if current.lookups == nil {
			current.lookups = copyLookups(t.target.Lookups)
		}
	}
	return nil
}

// useStartTime returns the refusal of a statement for its now(). It takes all shards for one side.
func (t *Tracker) useStartTime(kind route.Kind, plan *route.Plan) *route.Refusal {
	current := &t.transaction
	switch {
	case kind == route.Keyed || kind == route.Lookup:
		current.lastSide = shardSide
	case kind == route.Tableless || kind == route.Source && !plan.Has(route.NeedsSource) && current.bound == shardSide:
		current.lastSide = cmp.Or(current.startTimeSide, current.bound, current.lastSide, sourceSide)
	default:
		current.lastSide = sourceSide
	}
	if !plan.Has(route.ReturnsStartTime) && !plan.StoresStartTime() {
		return nil
	}
	current.hasReturnedStartTime = current.hasReturnedStartTime || plan.Has(route.ReturnsStartTime)
	current.startTimeSide = cmp.Or(current.startTimeSide, current.lastSide)
	if current.hasReturnedStartTime && current.startTimeSide != current.lastSide {
		return route.ErrStartTime
	}
	return nil
}

// EndTransaction is called when the session is outside a transaction.
func (t *Tracker) EndTransaction() {
	current := &t.transaction
	if current.statementCount > 1 && !current.hasRefusedStatement {
		t.recorder.transactions.record(current.fingerprint, current.getVerdict(), current.plans, current.lastTime)
	}
	clear(current.plans)
	*current = transaction{plans: current.plans[:0]}
}

func (t *transaction) getVerdict() verdict {
	switch {
	case t.refusal != nil:
		return newRefusedVerdict(t.refusal)
	case t.bound == shardSide:
		return verdict{route: "one shard"}
	case t.readsAcrossShards:
		return verdict{route: route.CrossShardRead.String()}
	case t.bound == noSide && t.readsShard:
		return verdict{route: "reads on shards"}
	}
	return verdict{route: route.Source.String()}
}
