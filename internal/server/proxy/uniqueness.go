package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A shard enforces a unique key only for its own rows. That suffices where the operator has relaxed the key, and where
// a default fills it. For the other values (route.Target.WrittenValues) a statement does what an index would:
//
//  1. It takes an advisory lock on the value, on the source. That part of the transaction ends after the one with the
//     writes, so every earlier writer of the value, through any proxy, has then committed or rolled back.
//     A sequence's values take no lock, so checkSequenceRanges stands in for theirs.
//  2. It waits for the total table, which then has those writers' rows.
//  3. It looks there for the value in another shard.

var errValueInOtherShard = &route.Refusal{
	Reason: "the statement may write a unique value that a row of another shard has",
	Fix:    "Leave the value to the column's default, or delete the other row first.",
}

// chooseNewShard sends equal unique values to one shard, where ON CONFLICT finds a row that is inserted meanwhile.
func (s *session) chooseNewShard() int {
	target := &s.routing.target
	for _, lookups := range [][]route.RowLookup{target.WrittenValues, target.Lookups} {
		if len(lookups) > 0 {
			return s.proxy.computeShard(lookups[0].Values[0][0])
		}
	}
	return rand.IntN(len(s.proxy.shardSides))
}

// requireUniqueValues precedes a statement while some shard is cut over.
func (s *session) requireUniqueValues(found *subject, chosen destination) error {
	written := s.routing.target.WrittenValues
	if !found.plan.WritesUniqueValues() || len(written) == 0 {
		return nil
	}
	if len(found.plan.InsertedTables) == 0 && !chosen.awaitsTotal {
		// An ORM can assign every column of a row its present value.
		if hasValues, err := s.hasValues(chosen, written); hasValues || err != nil {
			return err
		}
	}
	// A held row of the table does not matter, since the total table has another with its unique value.
	if chosen.awaitsTotal {
		// The lock's query takes the transaction's snapshot.
		if err := s.awaitTotal(anyRowPlan); err != nil {
			return err
		}
	}
	rights, hadState := make([]tableRights, len(written)), s.hasAnyState()
	for index := range written {
		err := s.checkSequenceRanges(&written[index], chosen.side)
		if err != nil {
			return err
		}
		if rights[index], err = s.lockValues(&written[index]); err != nil {
			return err
		}
	}
	if chosen.side.isSource() {
		if err := s.awaitTotal(anyRowPlan); err != nil {
			return err
		}
		// Its own index now has every shard's rows. The statement follows on this connection, and if a handoff
		// prevents that, it takes its locks again.
		s.server.part.hasState = hadState || chosen.awaitsTotal
		return nil
	}
	if err := s.awaitAllShards(anyRowPlan); err != nil {
		return err
	}
	for index := range written {
		shards, err := s.findValueShards(&written[index], rights[index])
		if err != nil {
			return err
		}
		if slices.ContainsFunc(shards, func(shard int) bool { return shard != chosen.side.shard }) {
			return s.proxy.newDuplicateError(&written[index], rights[index])
		}
	}
	return nil
}

// hasValues reports whether the chosen shard has a row for each value, which no other shard then has.
func (s *session) hasValues(chosen destination, lookups []route.RowLookup) (bool, error) {
	for index := range lookups {
		shards, rowCount, err := s.queryShards(destination{side: chosen.side, shards: chosen.shards}, &lookups[index])
		if err != nil || rowCount < countRows(&lookups[index]) || !slices.Equal(shards, chosen.shards) {
			return false, err
		}
	}
	return true, nil
}

// findValueShards sees, like an index, the rows that the client may not read. A role that may not write learns nothing.
func (s *session) findValueShards(lookup *route.RowLookup, rights tableRights) (shards []int, err error) {
	if !rights.canWrite || lookup.DependsOnSession() && !rights.canRead {
		return nil, nil
	}
	if lookup.DependsOnSession() {
		shards, _, err = s.queryAllShards(lookup)
		return shards, err
	}
	return s.queryAllShardsAsProxy(lookup)
}

// newDuplicateError returns the server's own error if the statement certainly inserts the value.
func (p *Proxy) newDuplicateError(lookup *route.RowLookup, rights tableRights) error {
	var names, values []string
	for index, column := range lookup.Columns {
		names, values = append(names, column.Name), append(values, lookup.Values[index]...)
	}
	index := slices.IndexFunc(lookup.Table.UniqueKeys, func(key route.UniqueKey) bool {
		return slices.Equal(key.Columns, names)
	})
	if !lookup.IsDirect || index < 0 {
		return errValueInOtherShard
	}
	const uniqueViolation = "23505"
	constraint := lookup.Table.UniqueKeys[index].Name
	failure := &pgconn.PgError{
		Severity: pgwire.SeverityError, Code: uniqueViolation,
		Message:    fmt.Sprintf(`duplicate key value violates unique constraint "%s"`, constraint),
		SchemaName: p.sourceSide.schema, TableName: lookup.Table.Name, ConstraintName: constraint,
	}
	if rights.canRead && !rights.hasRowSecurity {
		failure.Detail = fmt.Sprintf("Key (%s)=(%s) already exists.", strings.Join(names, ", "), strings.Join(values, ", "))
	}
	return statementError{failure}
}
