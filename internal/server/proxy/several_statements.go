package proxy

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// planSeveralStatements leaves a Query whole if the source can run all of it without a side check.
func (s *session) planSeveralStatements(found *subject) {
	ownership, _ := s.proxy.source.Ownership.GetLast()
	merged := route.Plan{Kind: route.Source, Flags: route.NeedsSource}
	var beginsSnapshot, hasRoute bool
	for _, statement := range found.query.Statements {
		merged.Flags |= statement.Flags &^ (route.AcceptsNamedKey | route.DeclaresCursor | route.GeneratesKey)
		beginsSnapshot = beginsSnapshot || statement.Isolation > route.ReadCommitted
		hasRoute = hasRoute || statement.Kind == route.Keyed || statement.Kind == route.Lookup ||
			statement.Kind == route.Refused || statement.Has(changesShard|route.AcceptsNamedKey)
		switch {
		case isLogged(statement.Plan) || statement.Kind == route.Transaction:
			found.hasControl = true
		case statement.Kind == route.GroupDDL:
			merged.Kind = route.GroupDDL
		case merged.Kind == route.Source && statement.Kind != route.Tableless &&
			(statement.Kind != route.Source || beginsSnapshot):
			merged.Kind = route.CrossShardRead
		}
	}
	usesShard := s.hasOtherParts() ||
		!s.getCurrentSide().isSource() && (s.hasState(s.server) || s.routing.transaction.isFailed)
	// Without BEGIN, these commands need the transaction block of a whole Query.
	needsBlock := slices.Contains(found.text.Names, "lock") || slices.Contains(found.text.Names, "declare")
	needsRoute := merged.Kind == route.GroupDDL || hasRoute && (ownership.HasFence || ownership.IsDivided) ||
		ownership.IsDivided && !needsBlock && (s.routing.hasChangedReferences || s.writesReferences(found))
	// In the extended protocol, the data of a COPY would have to come between the statements.
	found.plan, found.isSplit = &merged, (usesShard || needsRoute) && found.text.Flags&sqltext.MayCopy == 0
}

// runWholeQuery runs a Query with several statements on the source, and then follows those that have succeeded.
func (s *session) runWholeQuery(found *subject) (err error) {
	routing, transaction := &s.routing, &s.routing.transaction
	bound, undetermined := transaction.bound, transaction.undetermined
	routing.completedCount = 0
	if transaction.isFailed {
		err = s.sendUnit(found, destination{side: s.server.side})
	} else {
		err = s.runStatement(found)
	}
	if err != nil {
		return err
	}
	if err := s.awaitReplies(); err != nil {
		return err
	}
	server := s.server
	if server.isCopyingIn {
		// catchUpWithServer follows the rest.
		transaction.hasLostLog = true
		return nil
	}
	transaction.bound, transaction.undetermined = bound, undetermined
	for _, statement := range found.query.Statements[:min(routing.completedCount, len(found.query.Statements))] {
		s.followStatement(statement)
	}
	if server.status == pgwire.StatusIdle {
		transaction.end()
		return nil
	}
	transaction.isExplicit, transaction.isFailed = true, server.status != pgwire.StatusInTransaction
	server.part.transactionID, server.part.logCount, server.part.checked = transaction.id, len(transaction.log), nil
	server.part.hasState = server.part.hasState || found.keepsState()
	return nil
}

// followStatement records a statement that has succeeded on the source, which has the transaction's only part.
func (s *session) followStatement(statement route.Statement) {
	transaction := &s.routing.transaction
	if statement.Has(route.CallsSetConfig) && !isLogged(statement.Plan) {
		transaction.unloggedSide = s.proxy.sourceSide
	}
	switch isEnd := isTransactionEnd(statement.Plan); {
	case isEnd && statement.Has(route.Chains):
		transaction.chain()
	case isEnd:
		transaction.end()
	case isLogged(statement.Plan) || statement.Kind == route.Transaction:
		s.recordControl(logEntry{plan: statement.Plan, text: statement.GetText()})
	case statement.Has(changesShard|route.WritesSource) ||
		s.hasSnapshotIsolation() && statement.Kind != route.Tableless:
		transaction.bound, transaction.undetermined = s.proxy.sourceSide, nil
		transaction.hasWrittenReference = transaction.hasWrittenReference || statement.Has(route.WritesReference)
	case transaction.bound == nil:
		transaction.undetermined = s.proxy.sourceSide
	}
}

// splitQuery runs the statements of a Query as one batch of the extended protocol, which has the same transactions.
func (s *session) splitQuery(found *subject) error {
	s.routing.isSplittingQuery = true
	defer func() { s.routing.isSplittingQuery = false }()
	for index, statement := range found.query.Statements {
		part := &unit{needsSync: index == len(found.query.Statements)-1}
		for _, message := range []pgproto3.Message{
			&pgproto3.Parse{Query: statement.GetText()}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: portalTarget},
			&pgproto3.Execute{},
		} {
			encoded := pgwire.AppendEncoded(nil, message)
			frame := pgwire.Frame{Type: encoded[0], Bytes: encoded}
			step, _ := decodeStep(frame)
			part.add(frame, step)
		}
		if err := s.completeUnit(part); err != nil {
			return err
		}
	}
	err := s.awaitReplies()
	s.statements.unnamed = unnamedStatement{}
	return err
}
