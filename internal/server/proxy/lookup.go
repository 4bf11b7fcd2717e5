package proxy

import (
	"errors"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

const (
	hintCount, hintShardBitCount = 1 << 20, 16
	hintShardMask                = 1<<hintShardBitCount - 1
)

// hintCache remembers the shard of recently used rows. An entry has the high bits of a row's hash, and its shard. Any
// entry can be wrong or lost.
type hintCache struct{ entries []atomic.Uint64 }

func newHintCache() *hintCache { return &hintCache{entries: make([]atomic.Uint64, hintCount)} }

// hashLookup covers the first row that a lookup names.
func hashLookup(lookup *route.RowLookup) uint64 {
	hash := maphash.String(hashSeed, lookup.Table.Name)
	for index, column := range lookup.Columns {
		hash = maphash.Comparable(hashSeed, [3]uint64{
			hash, maphash.String(hashSeed, column.Name), maphash.String(hashSeed, lookup.Values[index][0]),
		})
	}
	return hash
}

func (c *hintCache) find(hash uint64) (shard int, isFound bool) {
	entry := c.entries[hash%hintCount].Load()
	return int(entry & hintShardMask), entry != 0 && entry&^hintShardMask == hash&^hintShardMask
}

func (c *hintCache) store(hash uint64, shard int) {
	c.entries[hash%hintCount].Store(hash&^hintShardMask | uint64(shard))
}

// findSequenceShard returns the shard whose sequence has issued a lookup's first value, or -1. hasSequence means that
// one fills the column, whose values then cannot repeat across shards.
func (s *session) findSequenceShard(lookup *route.RowLookup) (shard int, hasSequence bool) {
	value, err := strconv.ParseInt(lookup.Values[0][0], 10, 64)
	if err != nil || len(lookup.Columns) > 1 {
		return -1, false
	}
	var described *database
	for number, candidate := range s.proxy.shardSides {
		if candidate.database == described || !s.routing.ownership.IsCutOver(number) {
			continue
		}
		described = candidate.database
		description := described.catalog.GetDescription()
		if description == nil {
			continue
		}
		for _, values := range description.Ranges[[2]string{lookup.Table.Name, lookup.Columns[0].Name}] {
			hasSequence = true
			if value >= values.Minimum && value <= values.Maximum {
				return slices.IndexFunc(s.proxy.shardSides, func(found *side) bool {
					return found.database == described && found.schema == values.Schema
				}), true
			}
		}
	}
	return -1, hasSequence
}

// listHints returns the shards that may have a lookup's rows, the likeliest first. known has those of the statement's
// other conditions. It returns none if two shards may have one value.
func (s *session) listHints(lookup *route.RowLookup, known []int) (hints []int, isUnique bool, err error) {
	routing := &s.routing
	if bound := routing.transaction.bound; bound != nil && !bound.isSource() {
		hints = append(hints, bound.shard)
	}
	sequenceShard, hasSequence := s.findSequenceShard(lookup)
	if !hasSequence && lookup.Columns[0].Type != route.UUIDType {
		if isHeld, err := s.isHeld(lookup.Table.Name); isHeld || err != nil {
			return hints, false, err
		}
	}
	if len(known) > 0 {
		return addShard(hints, known[0]), true, nil
	}
	if cached, isFound := s.proxy.hints.find(hashLookup(lookup)); isFound && cached < len(s.proxy.shardSides) {
		return addShard(hints, cached), true, nil
	}
	switch {
	case sequenceShard >= 0:
		hints = addShard(hints, sequenceShard)
	case len(routing.target.AssignedKeys) > 0:
		hints = addShard(hints, s.proxy.computeShard(routing.target.AssignedKeys[0]))
	case len(hints) == 0 && routing.lastShardScore >= 0 && routing.ownership.IsCutOver(routing.lastShard):
		// An ORM reads a row by its shard key, and then writes it by its id.
		hints = append(hints, routing.lastShard)
	}
	return hints, true, nil
}

// recordLocation remembers where a lookup has found its rows.
func (s *session) recordLocation(lookup *route.RowLookup, shard int) {
	const maxScore = 3
	s.proxy.hints.store(hashLookup(lookup), shard)
	if routing := &s.routing; shard == routing.lastShard {
		routing.lastShardScore = maxScore
	} else {
		routing.lastShardScore = max(routing.lastShardScore-1, -1)
	}
}

// chooseByLookup finds the shards of the rows that a statement names without their shard key. It returns no side if the
// statement has run.
func (s *session) chooseByLookup(found *subject, d decider) (destination, error) {
	plan, shards := found.plan, s.routing.shards
	if !plan.Has(changesShard) && (d.staysOnSource || d.hasSnapshot && d.bound == d.source) {
		return d.chooseTotal(plan)
	}
	if len(shards) == 0 {
		if shard, isNamed, err := s.findNamedShard(found); err != nil || isNamed {
			return chooseUnlessFailed(d, plan, shard, err)
		}
	}
	for index := range s.routing.target.Lookups {
		lookup := &s.routing.target.Lookups[index]
		hints, isUnique, err := s.listHints(lookup, shards)
		if err != nil {
			return destination{}, err
		}
		if isUnique && lookup.IsDirect && s.canGuess(found) {
			if hints, err = s.tryHints(found, d, lookup, hints); !errors.Is(err, errMiss) {
				return destination{}, err
			}
		}
		located, isConfirmed, err := s.locateRows(plan, d, lookup, hints, isUnique)
		if err != nil {
			return destination{}, err
		}
		if !isConfirmed {
			return d.chooseTotal(plan)
		}
		for _, shard := range located {
			shards = addShard(shards, shard)
		}
	}
	if len(shards) == 0 && plan.Has(route.GeneratesKey) {
		return s.chooseForNewKey(found, d)
	}
	if len(shards) == 0 {
		return d.chooseAny(plan, s.routing.lastShard)
	}
	return d.chooseShards(plan, shards)
}

// canGuess reports whether a statement can run on a shard that may lack its row. A row count of 0 then has to prove that
// it has done nothing and left nothing, and a row that the shard is the right one. SQL's EXECUTE can be within EXPLAIN.
func (s *session) canGuess(found *subject) bool {
	return found.unit.runsStatement() && !found.hasNamedPortal && found.execution == nil && !s.runsRoutine(found) &&
		!found.plan.Has(route.DeclaresCursor|route.UsesSequence|route.CallsSetConfig)
}

// tryHints runs a statement on each hinted shard until it matches a row. After errMiss it returns the other hints.
func (s *session) tryHints(found *subject, d decider, lookup *route.RowLookup, hints []int) (untried []int, _ error) {
	for _, hint := range hints {
		chosen, err := d.chooseShards(found.plan, []int{hint})
		// The source also has the rows of the shards that are cut over.
		if err != nil || chosen.side.isSource() {
			untried = append(untried, hint)
			continue
		}
		chosen.needsRow = true
		lastShard := s.routing.lastShard
		if err := s.sendUnit(found, chosen); !errors.Is(err, errMiss) {
			s.routing.lastShard = lastShard
			s.recordLocation(lookup, hint)
			s.routing.lastShard = hint
			return nil, err
		}
	}
	return untried, errMiss
}

// countRows returns the most rows that a lookup can match in one shard.
func countRows(lookup *route.RowLookup) int {
	rowCount := 1
	for _, values := range lookup.Values {
		rowCount *= len(slices.Compact(slices.Sorted(slices.Values(values))))
	}
	return rowCount
}

// locateRows returns the shards that have a lookup's rows. isConfirmed is false if the statement had better read the
// total table itself.
func (s *session) locateRows(
	plan *route.Plan, d decider, lookup *route.RowLookup, hints []int, isUnique bool,
) (shards []int, isConfirmed bool, err error) {
	rowCount := countRows(lookup)
	// verify reports whether a shard's write side has a row for each value, all in that shard.
	verify := func(shard int) (bool, error) {
		writeSide := d.getWriteSide(shard)
		located, count, err := s.queryShards(destination{side: writeSide, shards: []int{shard}}, lookup)
		if writeSide == d.bound && slices.Contains(located, shard) {
			// The total table lacks the transaction's own rows.
			shards = addShard(shards, shard)
		}
		isFound := err == nil && isUnique && count == rowCount && slices.Equal(located, []int{shard})
		if isFound {
			s.recordLocation(lookup, shard)
		}
		return isFound, err
	}
	for _, hint := range hints {
		if isFound, err := verify(hint); isFound || err != nil {
			return []int{hint}, true, err
		}
	}
	total := destination{side: d.source}
	located, count, err := s.queryShards(total, lookup)
	if err != nil {
		return nil, false, err
	}
	if count == rowCount && len(located) == 1 && !slices.Contains(hints, located[0]) {
		if isFound, err := verify(located[0]); isFound || err != nil {
			return located, true, err
		}
	}
	if !plan.Has(changesShard|route.ReadsSystemColumn) && !d.isBoundToShard() && !d.hasSnapshot {
		return nil, false, nil
	}
	if err := s.awaitAllShards(&route.Plan{Kind: route.Lookup, Tables: []*route.Table{lookup.Table}}); err != nil {
		return nil, false, err
	}
	if located, count, err = s.queryAllShards(lookup); err != nil {
		return nil, false, err
	}
	if count < rowCount {
		hidden, err := s.locateHiddenParents()
		if err != nil {
			return nil, false, err
		}
		located = append(located, hidden...)
	}
	for _, shard := range located {
		shards = addShard(shards, shard)
	}
	return shards, true, nil
}

// mayReferToHiddenRowQuery takes a child's table and its parent's.
const mayReferToHiddenRowQuery = `SELECT pg_catalog.has_any_column_privilege($1::pg_catalog.text, 'INSERT')
	AND pg_catalog.row_security_active($2::pg_catalog.text)`

// locateHiddenParents returns the shards of the parents that a policy may hide from the client, who can still use their
// children and insert others. It follows awaitAllShards.
func (s *session) locateHiddenParents() (shards []int, _ error) {
	target, total := &s.routing.target, destination{side: s.proxy.sourceSide}
	for index := range target.Children {
		located, _, err := s.queryAllShards(&target.Children[index])
		if err != nil {
			return nil, err
		}
		shards = append(shards, located...)
	}
	for _, parent := range target.Parents {
		values, err := s.runQuery(total, mayReferToHiddenRowQuery,
			s.proxy.quoteSourceTable(parent.Child), s.proxy.quoteSourceTable(parent.Table))
		if err != nil {
			return nil, err
		}
		if values[0] != "t" {
			continue
		}
		located, err := s.queryAllShardsAsProxy(&parent.RowLookup)
		if err != nil {
			return nil, err
		}
		shards = append(shards, located...)
	}
	return shards, nil
}

func (p *Proxy) quoteSourceTable(table *route.Table) string {
	return pgx.Identifier{p.sourceSide.schema, table.Name}.Sanitize()
}

// queryShardsAsProxy returns the shards of a lookup's rows on the side queried. Like an index or a foreign key's check, it
// sees the rows that the client may not read. The caller has verified that the client's role may run such a check.
func (s *session) queryShardsAsProxy(queried *side, lookup *route.RowLookup) ([]int, error) {
	server := s.proxy.source
	if !queried.isSource() {
		server = queried.database.catalog.Source
	}
	s.proxy.metrics.lookupCount.Add(1)
	var keys []string
	err := s.runUnlocked(func() (err error) {
		keys, err = server.FindKeys(queried.schema, lookup)
		return err
	})
	const dataException, undefinedFunction = "22", "42883"
	switch code := pgwire.GetCode(err); {
	case s.failure != nil:
		return nil, s.failure
	case strings.HasPrefix(code, dataException):
		return nil, nil // The statement fails on the same value.
	case code == undefinedFunction:
		return nil, route.ErrUnknownValue // The type's operator is not in pg_catalog.
	case err != nil:
		return nil, errors.Join(errRetry, err)
	}
	return s.proxy.computeShards(keys)
}

// queryShards returns the shards of the rows that a side has for a lookup, and their number. It runs as the client.
func (s *session) queryShards(chosen destination, lookup *route.RowLookup) (shards []int, rowCount int, err error) {
	if !s.routing.ownership.IsConfirmed && chosen.side.isSource() && len(chosen.shards) > 0 {
		return nil, 0, errRetry
	}
	query, arguments := lookup.BuildQuery(chosen.side.schema)
	s.proxy.metrics.lookupCount.Add(1)
	keys, err := s.runQuery(chosen, query, arguments...)
	if err != nil {
		return nil, 0, err
	}
	shards, err = s.proxy.computeShards(keys)
	return shards, len(keys), err
}

// computeShards takes the results of route.RowLookup.BuildQuery.
func (p *Proxy) computeShards(keys []string) (shards []int, err error) {
	catalog := p.source.Catalog.GetRouting()
	for _, key := range keys {
		normalized, isValid := catalog.DecodeKey(key)
		if !isValid {
			return nil, route.ErrUnknownValue
		}
		shards = addShard(shards, p.computeShard(normalized))
	}
	return shards, nil
}
