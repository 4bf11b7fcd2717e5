package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// now(), currval and lastval belong to a server connection, and nothing can set them on another. A statement that needs
// one runs where the value is, or is refused.

var errSequenceOnOtherSide = &route.Refusal{
	Reason: "the statement calls currval or lastval, and does not run on the side of the session's last insert",
	Fix:    "Get the value by RETURNING, and pass it as a parameter.",
}

// insertion is where a session has last inserted into a table.
type insertion struct {
	table string
	side  *side
	shard int
}

// recordSideValues follows a statement that a side has taken.
func (s *session) recordSideValues(plan *route.Plan, chosen destination) {
	routing, transaction := &s.routing, &s.routing.transaction
	for _, table := range plan.InsertedTables {
		last := insertion{table.Name, chosen.side, allShards}
		if len(chosen.shards) == 1 {
			last.shard = chosen.shards[0]
		}
		if index := routing.findInsertion(table); index >= 0 {
			routing.insertions[index] = last
		} else {
			routing.insertions = append(routing.insertions, last)
		}
	}
	transaction.hasStoredStartTime = transaction.hasStoredStartTime || plan.StoresStartTime()
	if !plan.Has(route.ReturnsStartTime) || transaction.hasReturnedStartTime {
		return
	}
	transaction.hasReturnedStartTime = true
	// Above read committed the connection cannot stay unless it is bound, since its snapshot precedes R26's wait.
	if transaction.bound == chosen.side || !s.hasSnapshotIsolation() {
		transaction.startTimeSide, s.server.part.hasState = chosen.side, true
	}
}

func (r *routingState) findInsertion(table *route.Table) int {
	return slices.IndexFunc(r.insertions, func(last insertion) bool { return last.table == table.Name })
}

// addSequenceShards adds the shards of the rows that a statement names by currval or lastval.
func (s *session) addSequenceShards(plan *route.Plan) error {
	routing := &s.routing
	for _, table := range plan.SequenceTables {
		index := routing.findInsertion(table)
		if index < 0 {
			return errSequenceOnOtherSide
		}
		last := routing.insertions[index]
		if last.shard == allShards || s.newDecider().getWriteSide(last.shard) != last.side {
			return errSequenceOnOtherSide
		}
		routing.shards = addShard(routing.shards, last.shard)
	}
	return nil
}

// requireSideValues refuses a statement that would see another value on target than the session has.
func (s *session) requireSideValues(found *subject, target *side) error {
	routing, transaction, plan := &s.routing, &s.routing.transaction, found.plan
	if !routing.ownership.IsDivided || transaction.isFailed {
		return nil
	}
	// The shards of one database share the connection.
	isElsewhere := func(other *side) bool { return other == nil || other.database != target.database }
	returns := plan.Has(route.ReturnsStartTime)
	if transaction.hasReturnedStartTime && (returns || plan.StoresStartTime()) && isElsewhere(transaction.startTimeSide) ||
		transaction.hasStoredStartTime && returns && transaction.bound != nil && isElsewhere(transaction.bound) {
		return route.ErrStartTime
	}
	if found.text == nil || found.text.Flags&sqltext.ReadsSequenceState == 0 || !plan.Has(route.ReadsShard) {
		return nil
	}
	switch {
	case len(plan.SequenceTables) > 0:
		if index := routing.findInsertion(plan.SequenceTables[0]); index >= 0 && routing.insertions[index].side != target {
			return errSequenceOnOtherSide
		}
	// An insert can itself have called nextval.
	case len(plan.InsertedTables) == 0 || slices.Contains(found.text.Names, "lastval"):
		if routing.lastWriteSide != nil && routing.lastWriteSide != target {
			return errSequenceOnOtherSide
		}
	}
	return nil
}

// evaluateFunction implements route.Target.Evaluate. The server's result can depend on its locale.
func (s *session) evaluateFunction(function, argument string) (string, error) {
	query := "SELECT pg_catalog." + function + "($1::pg_catalog.text)"
	values, err := s.runQuery(destination{side: s.getCurrentSide()}, query, argument)
	if err != nil {
		return "", err
	}
	return values[0], nil
}
