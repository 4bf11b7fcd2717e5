package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

var (
	tablelessPlan = &route.Plan{Kind: route.Tableless}
	// opaquePlan is for a FunctionCall, and for a statement that only the server knows.
	opaquePlan = &route.Plan{Kind: route.CrossShardRead}
)

// subject is the statement that a unit is about.
type subject struct {
	unit *unit
	// side is set if the messages have only one place, such as the connection with their portal.
	side            *side
	predatesCutover bool
	// text is nil if the proxy does not know it.
	text *sqltext.Statement
	// cachedQuery is where the client's prepared statement keeps query.
	cachedQuery **route.Query
	query       *route.Query
	statement   route.Statement
	plan        *route.Plan
	// execution is set if statement is what SQL's EXECUTE runs.
	execution *execution
	// isSplit means that the unit is a Query that runAsBatch takes, and isText that runText does.
	isSplit, isText bool

	// parameterTypes and arguments are the ends of the statement's Parse and Bind.
	parameterTypes string
	arguments      []byte
	portal         []byte
	// hasNamedPortal applies to the Bind. usesPortal means that the unit names the portal of an earlier one.
	hasNamedPortal, usesPortal bool
	// hasUntypedValue means that a parameter's type, which the server infers, is needed and not known yet.
	hasUntypedValue bool
	// isRetry means that a side has rejected the statement as it would during a handoff.
	isRetry bool
}

func (s *subject) readsSequenceValue() bool {
	return s.text != nil && s.text.Flags&sqltext.ReadsSequenceState != 0 &&
		!s.plan.Has(route.ReadsShard|route.WritesSource)
}

// outlastsTransaction is true for a cursor WITH HOLD, which pins a connection.
func (s *subject) outlastsTransaction() bool {
	return s.plan.Has(route.DeclaresCursor) && s.text.Flags&sqltext.MayChangeSession != 0
}

// mayHideWrite is false for a statement on unsplit tables that calls no function.
func (s *subject) mayHideWrite() bool {
	return s.text == nil ||
		s.plan.Kind != route.Tableless && (s.plan.Kind != route.Source || len(s.text.CalledNames) > 0) ||
		s.plan.Kind == route.Tableless && s.text.Flags&sqltext.MayWrite != 0
}

// keepsState reports whether the statement leaves something in its transaction that is neither a row nor in the log.
func (s *subject) keepsState() bool {
	return s.plan.Has(route.DeclaresCursor|route.UsesAdvisoryLock|route.Notifies) ||
		s.text != nil && s.text.Flags&sqltext.MayChangeSession != 0 && !isLogged(s.plan) && s.unit.runsStatement()
}

// identifySubject finds the text of a unit's statement, or else its side.
func (s *session) identifySubject(u *unit) (*subject, error) {
	found := &s.routing.subject
	if u != &s.routing.unit {
		found = &subject{}
	}
	*found = subject{unit: u}
	first := u.getFrame(0)
	fields := pgwire.Fields{Rest: first.GetBody()}
	step, names := decodeStep(first)
	switch {
	case first.Type == pgwire.Query:
		found.text = s.proxy.statements.Classify(fields.ReadString())
	case step == parseStep:
		fields.ReadString()
		found.text, found.parameterTypes = s.proxy.statements.Classify(fields.ReadString()), string(fields.Rest)
		if s.statements.named[string(names.statement)] != nil {
			found.side = s.proxy.sourceSide // It raises the error.
		}
	case step == describeStatementStep || step == bindStep:
		if err := s.awaitStatementChanges(names.statement); err != nil {
			return nil, err
		}
		s.findPreparedStatement(found, names.statement)
	case step == describePortalStep || step == executeStep:
		s.findPortal(found, names.portal)
	case first.Type == pgwire.Close && len(first.GetBody()) > 1 && fields.ReadBytes(1)[0] == portalTarget:
		s.findPortal(found, fields.ReadString())
		delete(s.routing.transaction.portals, string(found.portal))
	case first.Type != pgwire.FunctionCall:
		found.plan = tablelessPlan
	}
	if bind, hasBind := u.findFrame(bindStep); hasBind {
		fields = pgwire.Fields{Rest: bind.GetBody()}
		found.portal = fields.ReadString()
		fields.ReadString()
		found.arguments, found.hasNamedPortal = fields.Rest, len(found.portal) > 0
	}
	return found, nil
}

func (s *session) findPreparedStatement(found *subject, name []byte) {
	if unnamed := &s.statements.unnamed; len(name) == 0 && unnamed.text != nil {
		found.text, found.cachedQuery = unnamed.text, &unnamed.query
		found.parameterTypes = unnamed.parameterTypes.Value()
	} else if named := s.statements.named[string(name)]; named != nil {
		found.text, found.cachedQuery = named.text, &named.query
		found.parameterTypes = named.getResolvedKey().parameterTypes
	}
}

// planSubject sets the subject's plan.
func (s *session) planSubject(found *subject) error {
	if found.plan != nil {
		return nil
	}
	if found.text == nil {
		if found.plan = opaquePlan; found.unit.getFirstType() == pgwire.FunctionCall {
			return s.planFunctionCall(found)
		}
		return nil
	}
	if err := s.refreshCatalog(found.text); err != nil {
		return err
	}
	if found.text.Flags&sqltext.MayUseTables != 0 {
		if err := s.refreshSettings(); err != nil {
			return err
		}
	}
	s.planText(found)
	if s.writesReferences(found) {
		// No side check would show that the last ownership is outdated.
		if _, err := s.readOwnership(); err != nil {
			return err
		}
	}
	if found.isText = s.needsTextRun(found); found.isText {
		return nil
	}
	if u := found.unit; !u.isAnnounced && (u.isQuery() || u.has(bindStep)) {
		if err := s.announceStatement(found); err != nil {
			return err
		}
	}
	switch u := found.unit; {
	case !u.isQuery() && (len(found.query.Statements) > 1 || !u.has(bindStep)):
		// The source describes every statement. Any side can describe one without tables.
		if found.text.Flags&sqltext.MayUseTables != 0 {
			found.side = s.proxy.sourceSide
		}
		found.plan = tablelessPlan
	case u.isQuery():
		found.isSplit = s.needsSeparateCommit(found.plan) || s.needsCatalogCheck(found)
	}
	return nil
}

// needsSeparateCommit reports whether a Query must not commit on its connection before the router has seen its result.
func (s *session) needsSeparateCommit(plan *route.Plan) bool {
	return !s.routing.transaction.isExplicit && (s.hasAnyState() || s.mayNeedCommitPreparation(plan))
}

// needsTextRun is true for a Query with several statements, and for one that needs a separate commit but cannot run in
// the extended protocol. The need for that can arise while a COPY lasts.
func (s *session) needsTextRun(found *subject) bool {
	isCopy := found.text.Flags&sqltext.MayCopy != 0 && found.text.Names[0] == "copy"
	return found.unit.isQuery() && (len(found.query.Statements) > 1 || isCopy && !s.routing.transaction.isExplicit ||
		found.plan.Has(route.HasSeveralCommands) && s.needsSeparateCommit(found.plan))
}

// writesReferences reports whether any statement of a planned text may write a reference table.
func (s *session) writesReferences(found *subject) bool {
	return slices.ContainsFunc(found.query.Statements, func(statement route.Statement) bool {
		return s.proxy.mayWriteReferences(statement.Plan)
	})
}

func (s *session) planText(found *subject) {
	catalog, environment := s.proxy.source.Catalog.GetRouting(), s.getEnvironment()
	if found.cachedQuery != nil {
		found.query = *found.cachedQuery
	}
	if found.query == nil || !found.query.IsCurrent(catalog, environment) {
		found.query = s.proxy.planner.PlanText(catalog, environment, found.text.Text)
	}
	if found.cachedQuery != nil {
		*found.cachedQuery = found.query
	}
	found.statement = found.query.Statements[0]
	found.plan = found.statement.Plan
}

// announceStatement precedes a planned Query or Bind.
func (s *session) announceStatement(found *subject) error {
	s.recordTraffic(found)
	for _, statement := range found.query.Statements {
		if !statement.Has(route.Listens) {
			continue
		}
		if err := s.subscribe(statement.Name); err != nil {
			return err
		}
	}
	return nil
}

// recordTraffic adds a statement to the report of `tablesplit queries`.
func (s *session) recordTraffic(found *subject) {
	routing := &s.routing
	if routing.tracker == nil {
		routing.tracker = s.proxy.Traffic.NewTracker()
	}
	routing.tracker.DefaultIsolation, routing.tracker.HasNamedKey = route.ReadCommitted, s.getSettings().shardKey != ""
	if s.state.routingSettings.hasSnapshotIsolation() {
		routing.tracker.DefaultIsolation = route.RepeatableRead
	}
	routing.tracker.StateRefusal = s.predictStateRefusal(found)
	routing.parameters = appendParameters(routing.parameters[:0], found.parameterTypes, found.arguments)
	for _, statement := range found.query.Statements {
		routing.tracker.RecordStatement(statement, routing.parameters)
	}
	clear(routing.parameters)
}

// announcePooledStatement is announceStatement while the session does not route.
func (s *session) announcePooledStatement(found *subject) error {
	if s.routing.isActive || len(s.proxy.shardSides) == 0 || found.text == nil {
		return nil
	}
	s.planText(found)
	return s.announceStatement(found)
}
