package proxy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A shard enforces a unique key only for its own rows. That suffices where the operator has relaxed the key, and where
// a default fills it. So the proxy looks in the other shards for a value that replaces such a default, and for any unique
// value of a row whose shard it chooses itself.

var errValueInOtherShard = &route.Refusal{
	Reason: "the statement may insert a unique value that a row of another shard has",
	Fix:    "Leave the value to the column's default, or delete the other row first.",
}

// chooseNewShard sends equal unique values to one shard, whose index then decides between concurrent inserts.
func (s *session) chooseNewShard() int {
	target := &s.routing.target
	for _, lookups := range [][]route.RowLookup{target.InsertedValues, target.Lookups} {
		if len(lookups) > 0 {
			return s.proxy.computeShard(lookups[0].Values[0][0])
		}
	}
	return rand.IntN(len(s.proxy.shardSides))
}

// requireUniqueValues precedes an insert on a shard. The source's own indexes cover every shard.
func (s *session) requireUniqueValues(found *subject, chosen destination) error {
	plan, hasWaited := found.plan, false
	if chosen.side.isSource() || plan.Kind != route.Keyed && plan.Kind != route.Lookup {
		return nil
	}
	for index := range s.routing.target.InsertedValues {
		lookup := &s.routing.target.InsertedValues[index]
		if !plan.Has(route.GeneratesKey) && (len(lookup.Columns) > 1 || !lookup.Columns[0].HasDefault) {
			continue
		}
		if !hasWaited {
			// A held row of the table does not matter, since the total table has another with its unique value.
			if err := s.awaitTotal(&route.Plan{Kind: route.Source}); err != nil {
				return err
			}
			hasWaited = true
		}
		shards, _, err := s.queryShards(destination{side: s.proxy.sourceSide}, lookup)
		const insufficientPrivilege = "42501"
		if failure, isFailure := errors.AsType[statementError](err); isFailure && failure.Code == insufficientPrivilege &&
			!s.hasState(s.server) {
			// A role may insert what it may not read.
			continue
		}
		if err != nil {
			return err
		}
		if slices.ContainsFunc(shards, func(shard int) bool { return shard != chosen.side.shard }) {
			return s.proxy.newDuplicateError(lookup)
		}
	}
	return nil
}

// newDuplicateError returns the server's own error if the statement certainly inserts the value.
func (p *Proxy) newDuplicateError(lookup *route.RowLookup) error {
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
	return statementError{&pgconn.PgError{
		Severity: pgwire.SeverityError, Code: uniqueViolation,
		Message:    fmt.Sprintf(`duplicate key value violates unique constraint "%s"`, constraint),
		Detail:     fmt.Sprintf("Key (%s)=(%s) already exists.", strings.Join(names, ", "), strings.Join(values, ", ")),
		SchemaName: p.sourceSide.schema, TableName: lookup.Table.Name, ConstraintName: constraint,
	}}
}
