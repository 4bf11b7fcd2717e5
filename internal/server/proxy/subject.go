package proxy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
	"github.com/tablesplit/tablesplit/pgroute"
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
	// isSplit means that the text has several statements, which have to be routed one by one.
	isSplit bool
	// hasControl means that the text has several statements, runs whole, and changes the transaction's log.
	hasControl bool

	// parameterTypes and arguments are the ends of the statement's Parse and Bind.
	parameterTypes string
	arguments      []byte
	portal         []byte
	hasNamedPortal bool
	// hasUntypedValue means that a parameter in binary format has no type yet.
	hasUntypedValue bool
}

func (s *subject) readsSequenceValue() bool {
	return s.text != nil && s.text.Flags&sqltext.ReadsSequenceState != 0 && !s.plan.Has(route.ReadsShard|route.WritesSource)
}

// outlastsTransaction is true for a cursor WITH HOLD, which pins a connection.
func (s *subject) outlastsTransaction() bool {
	return s.plan.Has(route.DeclaresCursor) && s.text.Flags&sqltext.MayChangeSession != 0
}

// mayHideWrite is false for a statement on unsplit tables that calls no function.
func (s *subject) mayHideWrite() bool {
	return s.text == nil || s.plan.Kind != route.Tableless && (s.plan.Kind != route.Source || len(s.text.CalledNames) > 0) ||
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
		found.text, found.cachedQuery, found.parameterTypes = unnamed.text, &unnamed.query, unnamed.parameterTypes.Value()
	} else if named := s.statements.named[string(name)]; named != nil {
		found.text, found.cachedQuery, found.parameterTypes = named.text, &named.query, named.getResolvedKey().parameterTypes
	}
}

func (s *session) findPortal(found *subject, name []byte) {
	bound := s.routing.transaction.getPortal(name)
	found.side, found.portal, found.plan = bound.side, name, tablelessPlan
	found.predatesCutover = bound.predatesCutover && found.unit.has(executeStep)
	if bound.side == nil {
		// It may be a cursor WITH HOLD.
		found.side = s.proxy.sourceSide
	}
	if plan := bound.statement.Plan; plan != nil && (isLogged(plan) || plan.Kind == route.Transaction) {
		found.statement, found.plan = bound.statement, plan
	}
}

// planSubject sets the subject's plan.
func (s *session) planSubject(found *subject) error {
	if found.plan != nil {
		return nil
	}
	if found.text == nil {
		found.plan = opaquePlan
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
	if u := found.unit; u == &s.routing.unit && (u.isQuery() || u.has(bindStep)) {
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
	case len(found.query.Statements) > 1:
		s.planSeveralStatements(found)
	case u.isQuery() && found.plan.Kind == route.GroupDDL:
		found.isSplit = !slices.Contains(found.text.Names, "concurrently")
	case u.isQuery() && !s.routing.transaction.isExplicit && s.hasAnyState():
		// The Query would commit the open batch on one connection, before the router has seen its result.
		found.isSplit = found.text.Flags&sqltext.MayCopy == 0
	}
	return nil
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

// resolveKeys fills routingState.target, and routingState.shards with the shards of its keys.
func (s *session) resolveKeys(found *subject) error {
	routing := &s.routing
	if found.unit.isPartial {
		return errBindTooLong
	}
	err := s.resolveTarget(found)
	if errors.Is(err, route.ErrUnknownValue) && found.hasUntypedValue {
		if found.parameterTypes, err = s.describeParameters(found); err != nil {
			return err
		}
		err = s.resolveTarget(found)
	}
	if err != nil {
		return err
	}
	routing.shards = routing.shards[:0]
	for _, key := range routing.target.Keys {
		routing.shards = addShard(routing.shards, s.proxy.computeShard(key))
	}
	return nil
}

func (s *session) resolveTarget(found *subject) error {
	routing := &s.routing
	if found.execution != nil {
		return found.statement.Resolve(found.execution.arguments, &routing.target)
	}
	routing.parameters, found.hasUntypedValue = appendParameters(routing.parameters[:0], found.parameterTypes, found.arguments), false
	defer clear(routing.parameters)
	for index, parameter := range routing.parameters {
		// The server takes its type from its first use, which need not be beside the column that the planner reads it for.
		if parameter.IsBinary && parameter.TypeOID == 0 {
			routing.parameters[index].TypeOID, found.hasUntypedValue = route.UnsupportedOID, true
		}
	}
	return found.statement.Resolve(routing.parameters, &routing.target)
}

// describeParameters returns the types that the source gives a statement's parameters, encoded as in a Parse.
func (s *session) describeParameters(found *subject) (string, error) {
	const maxDescribedCount = 100
	routing, key := &s.routing, statementKey{text: found.text.Text, parameterTypes: found.parameterTypes, privateID: 2}
	catalog := s.proxy.source.Catalog.GetRouting()
	if routing.describedCatalog != catalog || len(routing.describedTypes) >= maxDescribedCount {
		routing.describedCatalog, routing.describedTypes = catalog, map[uint64]string{}
	}
	hash := maphash.Comparable(hashSeed, key)
	if types, isKnown := routing.describedTypes[hash]; isKnown {
		return types, nil
	}
	if _, err := s.beginAttempt(destination{side: s.proxy.sourceSide}); err != nil {
		return "", err
	}
	server := s.server
	routing.attempt.state, server.part.hasRun = attemptOpen, true
	entry := server.addStatement(key, forRouting)
	server.output = pgwire.AppendParse(server.output, entry.name, key.text, key.parameterTypes)
	server.expect(request{messageType: pgwire.Parse, origin: forRouting, prepared: entry})
	server.output = pgwire.AppendStatementMessage(server.output, pgwire.Describe, entry.name)
	server.expect(request{messageType: pgwire.Describe, origin: forRouting, prepared: entry})
	if err := s.finishAttempt(); err != nil {
		return "", err
	}
	routing.describedTypes[hash] = entry.shape.parameterTypes
	return entry.shape.parameterTypes, nil
}

var errBindTooLong = &route.Refusal{
	Reason: "the statement's parameters exceed what the proxy can hold to find their shard",
	Fix:    "Send at most 64 MiB of parameters in one statement.",
}

func (p *Proxy) computeShard(key string) int { return pgroute.ComputeShard(key, len(p.shardSides)) }

func addShard(shards []int, added int) []int {
	if slices.Contains(shards, added) {
		return shards
	}
	return append(shards, added)
}

// appendParameters decodes the end of a Bind. parameterTypes is encoded as in a Parse.
func appendParameters(parameters []route.Parameter, parameterTypes string, arguments []byte) []route.Parameter {
	fields := pgwire.Fields{Rest: arguments}
	formats := fields.ReadBytes(2 * fields.ReadCount())
	for index := range fields.ReadCount() {
		parameter := route.Parameter{Value: fields.ReadValue()}
		if fields.IsInvalid {
			break
		}
		if offset := 2 * index; len(formats) > 0 {
			parameter.IsBinary = formats[min(offset, len(formats)-2)+1] == 1
		}
		if offset := 2 + 4*index; offset+4 <= len(parameterTypes) {
			parameter.TypeOID = binary.BigEndian.Uint32([]byte(parameterTypes[offset : offset+4]))
		}
		parameters = append(parameters, parameter)
	}
	return parameters
}

// findNamedShard returns the shard of the key that the client has named by a comment or a setting.
func (s *session) findNamedShard(found *subject) (shard int, isNamed bool, err error) {
	key, isNamed := found.query.NamedKey()
	if key = cmp.Or(key, s.getSettings().shardKey); !isNamed && key == "" {
		return 0, false, nil
	}
	normalized, isValid := s.proxy.source.Catalog.GetRouting().NormalizeKey(key)
	if !isValid {
		const invalidParameterValue = "22023"
		return 0, false, statementError{pgwire.NewError(invalidParameterValue,
			"%s is %q, which is not a value of the shard key", route.KeySetting, strings.ToValidUTF8(key, "?"))}
	}
	return s.proxy.computeShard(normalized), true, nil
}

// chooseForNewKey spreads the rows whose shard key is generated over all shards.
func (s *session) chooseForNewKey(found *subject, d decider) (destination, error) {
	shard, isNamed, err := s.findNamedShard(found)
	if isNamed || err != nil {
		return chooseUnlessFailed(d, found.plan, shard, err)
	}
	shard, isFound := d.findAnyShard(rand.IntN(len(d.shards)), func(*side) bool { return true })
	if !isFound {
		return destination{}, route.ErrTwoSides
	}
	return d.chooseShards(found.plan, []int{shard})
}
