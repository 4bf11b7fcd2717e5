package proxy

import (
	"hash/maphash"
	"strings"
	"unique"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

const (
	reservedPrefix = "tablesplit_proxy_"
	// refusedStatementName never exists. It explains the error that a refusal leaves in the server's log.
	refusedStatementName = reservedPrefix + "refused_a_statement"
	// The limits of a session's named statements, and of those that a server connection keeps prepared.
	maxClientStatementBytes                          = 64 << 20
	maxServerStatementCount, maxServerStatementBytes = 500, 4 << 20
	maxSchemaStatementCount                          = 2000
	maxPortalCount                                   = 1000
	clientStatementOverheadBytes                     = 512
)

var hashSeed = maphash.MakeSeed()

func isReservedName(name string) bool { return strings.HasPrefix(name, reservedPrefix) }

// statementKey is the content of a Parse, and the settings by which that resolves literals such as timestamps.
type statementKey struct {
	text string
	// parameterTypes is encoded, with its count.
	parameterTypes string
	settingsHash   uint64
	// privateID is 0 unless only one client statement may use the result.
	privateID uint64
	// schema is that of the shard for which a server connection has rewritten the text.
	schema string
}

// emptyStatementKey only occupies a name. Its Parse cannot fail, not even in a failed transaction.
var emptyStatementKey = statementKey{parameterTypes: "\x00\x00"}

// statementShape is what a client relies on when it encodes parameters and decodes rows.
type statementShape struct {
	isKnown bool
	// parameterTypes is the body of the ParameterDescription.
	parameterTypes string
	columnsHash    uint64
	// literalSettings is the body of literalSettingsQuery's row, or "" if the statement does not depend on it.
	literalSettings string
}

// hashColumns covers the names and types in a RowDescription, whose change PostgreSQL refuses in a prepared statement.
func hashColumns(body []byte) uint64 {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	fields := pgwire.Fields{Rest: body}
	for range fields.ReadCount() {
		const originLength, typeLength, formatLength = 6, 10, 2
		_, _ = hash.Write(fields.ReadString()) // It never fails.
		fields.ReadBytes(originLength)
		_, _ = hash.Write(fields.ReadBytes(typeLength))
		fields.ReadBytes(formatLength)
	}
	return hash.Sum64()
}

// clientStatement is a named statement of a session.
type clientStatement struct {
	name string
	key  statementKey
	text *sqltext.Statement
	// query is nil until the router has needed it.
	query *route.Query
	// shape and literalSettingsVersion are as of the client's Parse.
	shape                  statementShape
	literalSettingsVersion uint64
}

// getResolvedKey returns the Parse that repeats the statement, with the parameter types that the server chose then.
func (s *clientStatement) getResolvedKey() statementKey {
	if !s.shape.isKnown {
		return s.key
	}
	return statementKey{text: s.key.text, parameterTypes: s.shape.parameterTypes}
}

func (s *clientStatement) getSize() int {
	return clientStatementOverheadBytes + len(s.name) + len(s.key.text) + 2*len(s.key.parameterTypes)
}

// unnamedStatement has no text if the session has none.
type unnamedStatement struct {
	text           *sqltext.Statement
	parameterTypes unique.Handle[string]
	query          *route.Query
}

// clientStatements is what a session has prepared. It changes when a message is sent, and back if the message fails.
type clientStatements struct {
	named      map[string]*clientStatement
	namedBytes int
	// unnamed lasts beyond its transaction, since a driver may describe it first and bind it later.
	unnamed unnamedStatement
	// portals has those whose Execute differs from that of unknownStatement.
	portals map[string]*sqltext.Statement
	// isDeallocating makes the next message wait until it is known which statements remain.
	isDeallocating             bool
	namedChange, unnamedChange pendingChange
}

// pendingChange tracks a Parse or Close that may still fail. A failure skips the rest of its batch, so only a message
// of a later batch has to wait for the outcome.
type pendingChange struct{ isInOpenBatch, isInEarlierBatch bool }

func (s *clientStatements) closeBatch() {
	for _, change := range []*pendingChange{&s.namedChange, &s.unnamedChange} {
		*change = pendingChange{isInEarlierBatch: change.isInEarlierBatch || change.isInOpenBatch}
	}
}

func (s *clientStatements) checkRoom(added *clientStatement) error {
	if s.namedBytes+added.getSize() > maxClientStatementBytes {
		return pgwire.NewError(pgwire.ProgramLimitExceeded,
			"the session's prepared statements exceed the proxy's limit of %d bytes", maxClientStatementBytes)
	}
	return nil
}

func (s *clientStatements) add(added *clientStatement) {
	if s.named == nil {
		s.named = map[string]*clientStatement{}
	}
	s.remove(s.named[added.name])
	s.named[added.name] = added
	s.namedBytes += added.getSize()
}

// remove does nothing for nil, or for a statement that another has replaced.
func (s *clientStatements) remove(removed *clientStatement) {
	if removed != nil && s.named[removed.name] == removed {
		delete(s.named, removed.name)
		s.namedBytes -= removed.getSize()
	}
}

// replaceUnnamed returns a request that can reverse the change.
func (s *clientStatements) replaceUnnamed(text *sqltext.Statement, parameterTypes []byte) request {
	change := request{replacesUnnamed: true, previousUnnamed: s.unnamed}
	if text != nil && (s.unnamed.text == nil || s.unnamed.parameterTypes.Value() != string(parameterTypes)) {
		s.unnamed.parameterTypes = unique.Make(string(parameterTypes))
	}
	s.unnamed.text, s.unnamed.query, s.unnamedChange = text, nil, pendingChange{isInOpenBatch: true}
	return change
}

func (s *clientStatements) findText(name []byte) *sqltext.Statement {
	if len(name) == 0 && s.unnamed.text != nil {
		return s.unnamed.text
	}
	if statement := s.named[string(name)]; statement != nil {
		return statement.text
	}
	return unknownStatement
}

func (s *clientStatements) recordPortal(portal []byte, statement *sqltext.Statement) {
	if statement.Flags&(sqltext.MayUseTables|sqltext.MayCopy|sqltext.Deallocates) == sqltext.MayUseTables {
		delete(s.portals, string(portal))
		return
	}
	if s.portals == nil {
		s.portals = map[string]*sqltext.Statement{}
	}
	if len(s.portals) >= maxPortalCount {
		clear(s.portals)
	}
	// No limit covers a long text here, so only what its Execute needs is kept. A Parse has one command.
	if len(statement.Text) > clientBufferLength {
		names := statement.DeallocatedNames
		statement = &sqltext.Statement{Effects: sqltext.Effects{Flags: statement.Flags}}
		if len(names) > 0 {
			statement.DeallocatedNames = []string{strings.Clone(names[0][:min(len(names[0]), clientBufferLength)])}
		}
	}
	s.portals[string(portal)] = statement
}
