package proxy

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A cursor is on the part that has opened it, which then has state. transaction.cursors has those of DECLARE, and may
// have some that a ROLLBACK TO has closed. The parts' servers know the others, which routines have opened.

const hasCursorQuery = "SELECT FROM pg_catalog.pg_cursors WHERE name = $1"

var errCursorsOnSeveralSides = &route.Refusal{
	Reason: "the statement lists pg_cursors, and the transaction has cursors on several sides",
	Fix:    "Select one cursor by its name.",
}

// runCursorCommand runs a statement of the kind route.Cursor.
func (s *session) runCursorCommand(found *subject) error {
	plan, transaction := found.plan, &s.routing.transaction
	if plan.Name == "" {
		return s.closeAllCursors(found)
	}
	target, err := s.findCursor(plan.Name)
	if err != nil {
		return err
	}
	writes := plan.Has(changesShard | route.WritesSource)
	if writes && transaction.undetermined != nil && transaction.undetermined != target {
		if err := s.determineBinding(); err != nil {
			return err
		}
	}
	if err := s.sendUnit(found, destination{side: target, binds: writes}); err != nil {
		return err
	}
	if found.text.Names[0] != "close" || !found.unit.runsStatement() {
		return nil
	}
	delete(transaction.cursors, plan.Name)
	return nil
}

// listShardParts returns a side of each part on a shards' database that may have a cursor.
func (s *session) listShardParts() (sides []*side) {
	for _, server := range append([]*serverConnection{s.server}, s.routing.parked...) {
		if s.hasState(server) && !server.database.isSource() {
			sides = append(sides, server.side)
		}
	}
	return sides
}

func (s *session) hasCursor(target *side, name string) (bool, error) {
	_, err := s.runQuery(destination{side: target}, hasCursorQuery, name)
	return s.routing.attempt.rowCount > 0, err
}

// findCursor returns the source if no shard has the cursor.
func (s *session) findCursor(name string) (*side, error) {
	if declared := s.routing.transaction.cursors[name]; declared != nil {
		return declared, nil
	}
	for _, candidate := range s.listShardParts() {
		if isFound, err := s.hasCursor(candidate, name); isFound || err != nil {
			return candidate, err
		}
	}
	return s.proxy.sourceSide, nil
}

// closeAllCursors sends the client's command to the source, which has the cursors WITH HOLD.
func (s *session) closeAllCursors(found *subject) error {
	for _, target := range s.listShardParts() {
		if _, err := s.runQuery(destination{side: target}, "CLOSE ALL"); err != nil {
			return err
		}
	}
	clear(s.routing.transaction.cursors)
	return s.sendUnit(found, destination{side: s.proxy.sourceSide})
}

// requireNewCursorName precedes a statement on target, whose server does not know the cursors of other databases.
func (s *session) requireNewCursorName(plan *route.Plan, target *side) error {
	name := plan.Name
	declared := s.routing.transaction.cursors[name]
	if !plan.Has(route.DeclaresCursor) || declared == nil || declared.database == target.database {
		return nil
	}
	if isOpen, err := s.hasCursor(declared, name); !isOpen || err != nil {
		return err
	}
	const duplicateCursor = "42P03"
	return statementError{pgwire.NewError(duplicateCursor, `cursor "%s" already exists`, name)}
}

// findListedCursors returns the side with the cursors that a read of pg_cursors asks for, or nil for any other statement.
// One with a condition asks for the cursors that it names.
func (s *session) findListedCursors(found *subject) (listed *side, _ error) {
	cursors := s.routing.transaction.cursors
	if len(cursors) == 0 || found.text == nil || found.plan.Kind != route.Source || found.plan.Has(route.WritesSource) ||
		!slices.Contains(found.text.Names, "pg_cursors") {
		return nil, nil
	}
	hasCondition := slices.Contains(found.text.Names, "where")
	for name, declared := range cursors {
		switch {
		case hasCondition && !strings.Contains(found.text.Text, "'"+name+"'") && !bytes.Contains(found.arguments, []byte(name)):
		case listed != nil && listed.database != declared.database:
			return nil, errCursorsOnSeveralSides
		default:
			listed = declared
		}
	}
	return listed, nil
}
