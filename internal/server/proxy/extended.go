package proxy

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// errResultTypeChanged is the server's own error, by whose routine drivers know to prepare the statement again.
var errResultTypeChanged = &pgconn.PgError{
	Code: pgwire.FeatureNotSupported, Message: "cached plan must not change result type",
	Routine: "RevalidateCachedQuery",
}

// unknownStatement stands for an ordinary portal, and for a name that only SQL's PREPARE can have defined.
var unknownStatement = &sqltext.Statement{Effects: sqltext.Effects{Flags: sqltext.MayUseTables}}

// awaitStatementChanges returns once it is known what a name stands for.
func (s *session) awaitStatementChanges(name []byte) error {
	change := &s.statements.namedChange
	if len(name) == 0 {
		change = &s.statements.unnamedChange
	}
	if !change.isInEarlierBatch {
		return nil
	}
	change.isInEarlierBatch = false
	return s.awaitReplies()
}

func (s *session) handleParse(frame pgwire.Frame) error {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	name, text := fields.ReadString(), fields.ReadString()
	parameterTypes := fields.Rest
	fields.ReadBytes(4 * fields.ReadCount())
	if fields.IsInvalid || len(fields.Rest) > 0 {
		return newFormatError(frame)
	}
	statement := s.proxy.statements.Classify(text)
	if err := s.checkOwnership(); err != nil {
		return err
	}
	s.waiter.MayOverflow = s.server == nil && s.reader.IsSyncNext()
	server, err := s.acquireServer()
	s.waiter.MayOverflow = false
	if err != nil || s.isSkipping() {
		return err
	}
	if len(name) == 0 {
		server.hasUnnamedStatement = true
		parse := s.statements.replaceUnnamed(statement, parameterTypes)
		parse.messageType, s.statements.unnamed.query = pgwire.Parse, server.query
		server.appendParse("", statement.Text, s.statements.unnamed.parameterTypes.Value())
		server.expect(parse)
		return nil
	}
	if err := s.awaitStatementChanges(name); err != nil || s.isSkipping() {
		return err
	}
	s.statements.namedChange.isInOpenBatch = true
	if s.statements.named[string(name)] != nil {
		// The server then raises whichever error comes first.
		server.prepareAlias(string(name), emptyStatementKey, forClient)
		return s.forward(frame, request{})
	}
	created := &clientStatement{
		name: string(name), key: statementKey{text: statement.Text, parameterTypes: string(parameterTypes)},
		text: statement, query: server.query, literalSettingsVersion: s.state.literalSettingsVersion,
	}
	if err := s.statements.checkRoom(created); err != nil {
		return s.refuse(frame.Type, err)
	}
	s.statements.add(created)
	s.state.unshareIfSettingsChanged(created)
	prepared := server.prepare(created, fromClient, s.getSettingsHash(statement))
	prepared.catalog = s.proxy.source.Catalog.GetRouting()
	return nil
}

func (s *session) handleBind(frame pgwire.Frame) error {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	portal, name := fields.ReadString(), fields.ReadString()
	if fields.IsInvalid {
		return newFormatError(frame)
	}
	if err := s.awaitStatementChanges(name); err != nil {
		return err
	}
	statement := s.statements.findText(name)
	isAdmitted, err := s.admitStatement(frame.Type, statement, fields.Rest)
	if !isAdmitted {
		return err
	}
	if !s.routing.isActive {
		bound := subject{arguments: fields.Rest}
		s.findPreparedStatement(&bound, name)
		if err := s.announcePooledStatement(&bound); err != nil {
			return err
		}
	}
	s.statements.recordPortal(portal, statement)
	prepared, isUsable, err := s.resolveStatement(name, !frame.IsPartial && s.acceptsAnyColumns(fields.Rest))
	if !isUsable {
		return err
	}
	if prepared == nil {
		return s.forward(frame, request{})
	}
	s.server.output = pgwire.AppendRenamedBind(s.server.output, frame, prepared.name)
	s.server.expect(request{messageType: pgwire.Bind, bound: prepared})
	s.forwardsMessage = true
	return nil
}

func (s *session) handleExecute(frame pgwire.Frame) error {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	portal := fields.ReadString()
	fields.ReadBytes(4)
	if fields.IsInvalid || len(fields.Rest) > 0 || frame.IsPartial {
		return newFormatError(frame)
	}
	// A command such as CALL or COPY takes its snapshot only now.
	statement := cmp.Or(s.statements.portals[string(portal)], unknownStatement)
	if isCurrent, err := s.requireCurrentSource(frame.Type, statement); !isCurrent {
		return err
	}
	if err := s.forward(frame, request{text: statement}); err != nil {
		return err
	}
	if s.state.needsApplicationName(statement) && !s.isSkipping() {
		s.server.sendHiddenCommand(formatApplicationNameCommand(s.state.applicationName), request{origin: forClient})
	}
	return s.awaitProtocolChange(statement)
}

func (s *session) handleDescribeOrClose(frame pgwire.Frame) error {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	target, name := fields.ReadBytes(1), fields.ReadString()
	if fields.IsInvalid || len(fields.Rest) > 0 || frame.IsPartial {
		return newFormatError(frame)
	}
	if target[0] != pgwire.StatementTarget {
		return s.forward(frame, request{})
	}
	if err := s.awaitStatementChanges(name); err != nil {
		return err
	}
	if frame.Type == pgwire.Close {
		return s.closeStatement(frame, name)
	}
	// A Describe can analyze the statement again, which takes a snapshot.
	if err := s.checkOwnership(); err != nil {
		return err
	}
	if _, err := s.acquireServer(); err != nil || s.isSkipping() {
		return err
	}
	prepared, isUsable, err := s.resolveStatement(name, false)
	if !isUsable {
		return err
	}
	if prepared == nil {
		return s.forward(frame, request{})
	}
	s.server.output = pgwire.AppendStatementMessage(s.server.output, pgwire.Describe, prepared.name)
	s.server.expect(request{messageType: pgwire.Describe})
	return nil
}

// closeStatement leaves the shared statement prepared. The server closes the client's own name, if it has it.
func (s *session) closeStatement(frame pgwire.Frame, name []byte) error {
	if _, err := s.acquireServer(); err != nil || s.isSkipping() {
		return err
	}
	closed := s.statements.named[string(name)]
	switch {
	case closed != nil:
		s.statements.remove(closed)
		s.statements.namedChange.isInOpenBatch = true
	case len(name) == 0:
		return s.forward(frame, s.statements.replaceUnnamed(nil, nil))
	case s.server.isPinned:
		s.requestProbe(s.server)
	}
	if isReservedName(string(name)) {
		s.server.isPinnedForLife = true
	}
	return s.forward(frame, request{statement: closed})
}

// resolveStatement makes a statement usable on the session's server connection, and returns its entry there. That is
// nil if the client's name applies. If the statement is not usable, the batch has failed.
func (s *session) resolveStatement(name []byte, acceptsAnyColumns bool) (_ *serverStatement, isUsable bool, err error) {
	server := s.server
	if unnamed := &s.statements.unnamed; len(name) == 0 && unnamed.text != nil && !server.hasUnnamedStatement {
		server.appendParse("", unnamed.text.Text, unnamed.parameterTypes.Value())
		server.expect(request{messageType: pgwire.Parse, origin: forClient})
		server.hasUnnamedStatement, s.statements.unnamedChange.isInOpenBatch = true, true
	}
	if len(name) == 0 && s.statements.unnamed.text == nil {
		// The server may have one from splitQuery, or from before a Query on another connection.
		server.output = pgwire.AppendStatementMessage(server.output, pgwire.Close, "")
		server.expect(request{messageType: pgwire.Close, origin: forClient})
		server.hasUnnamedStatement = false
	}
	statement := s.statements.named[string(name)]
	if statement == nil {
		return nil, true, nil
	}
	s.state.unshareIfSettingsChanged(statement)
	// The columns of a `*` grow when `prepare` or a migration adds one to a table of the group. The server's error
	// would fail the transaction, so a client that can take the new columns gets them, from a statement that is
	// prepared again.
	mayGrow := acceptsAnyColumns && statement.query != nil && len(statement.query.Statements[0].Tables) > 0 &&
		strings.Contains(statement.key.text, "*")
	if prepared := server.statements.find(statement, server.getRenamedSchema()); prepared != nil &&
		(!mayGrow || prepared.catalog == s.proxy.source.Catalog.GetRouting() && !awaitsShardKey(statement.query)) {
		return prepared, true, nil
	}
	if !statement.shape.isKnown {
		// Its Parse is in the open batch.
		if err := s.awaitReplies(); err != nil || s.isSkipping() {
			return nil, false, err
		}
	}
	catalog := s.proxy.source.Catalog.GetRouting()
	// DDL may have changed the result since the client's Parse. The statement must then not run, so this waits.
	prepared, err := s.prepareAgain(statement)
	if err != nil || s.isSkipping() {
		return nil, false, err
	}
	if prepared.catalog = catalog; mayGrow {
		statement.shape.columnsHash = prepared.shape.columnsHash
	}
	if prepared.shape != statement.shape {
		return nil, false, s.refuse(pgwire.Bind, errResultTypeChanged)
	}
	prepared.verifiedFor = statement
	return prepared, true, nil
}

// acceptsAnyColumns reports whether a Bind has one format for all columns, and is followed by a Describe, as in libpq.
func (s *session) acceptsAnyColumns(arguments []byte) bool {
	if len(s.proxy.shardSides) == 0 {
		return false
	}
	fields := pgwire.Fields{Rest: arguments}
	fields.ReadBytes(2 * fields.ReadCount())
	for range fields.ReadCount() {
		fields.ReadValue()
	}
	if s.routing.isActive {
		return fields.ReadCount() <= 1 && s.routing.unit.has(describePortalStep)
	}
	return fields.ReadCount() <= 1 && s.reader.IsNext(pgwire.Describe)
}

// awaitsShardKey reports whether `prepare` can add a column to one of a statement's tables at any moment.
func awaitsShardKey(query *route.Query) bool {
	return slices.ContainsFunc(query.Statements[0].Tables, func(table *route.Table) bool {
		return table.ShardKey != "" && table.GetColumn(table.ShardKey) == nil
	})
}

// prepareAliases prepares the statements that SQL's EXECUTE or DEALLOCATE names, under the client's own names.
func (s *session) prepareAliases(messageType byte, statement *sqltext.Statement) error {
	if len(statement.ExecutedNames)+len(statement.DeallocatedNames) == 0 {
		return nil
	}
	if err := s.awaitReplies(); err != nil || s.isSkipping() {
		return err
	}
	server, from := s.server, forClient
	if messageType == pgwire.Query && !server.isBatchOpen {
		from = forQuery
	}
	for _, name := range statement.DeallocatedNames {
		if s.statements.named[name] != nil {
			server.prepareAlias(name, emptyStatementKey, from)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(statement.ExecutedNames))) {
		if executed := s.statements.named[name]; executed != nil {
			server.prepareAlias(name, executed.getResolvedKey(), from)
			server.mayHaveRunPrepare = true
		}
	}
	if from == forQuery && server.isBatchOpen {
		server.sendSync(forQuery)
	}
	return nil
}
