package proxy

import (
	"hash/maphash"
	"strconv"
	"strings"
	"unique"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

const (
	reservedPrefix = "tablesplit_proxy_"
	// refusedStatementName never exists. It explains the error that a refusal leaves in the server's log.
	refusedStatementName = reservedPrefix + "refused_a_statement"
	// The limits of a session's named statements, and of those that a server connection keeps prepared.
	maxClientStatementBytes                          = 64 << 20
	maxServerStatementCount, maxServerStatementBytes = 500, 4 << 20
	clientStatementOverheadBytes                     = 512
)

var hashSeed = maphash.MakeSeed()

func isReservedName(name string) bool { return strings.HasPrefix(name, reservedPrefix) }

// statementKey is the content of a Parse. parameterTypes is encoded, with its count.
type statementKey struct{ text, parameterTypes string }

// emptyStatementKey only occupies a name. Its Parse cannot fail, not even in a failed transaction.
var emptyStatementKey = statementKey{parameterTypes: "\x00\x00"}

// statementShape is what a client relies on when it encodes parameters and decodes rows.
type statementShape struct {
	isKnown bool
	// parameterTypes is the body of the ParameterDescription.
	parameterTypes string
	columnsHash    uint64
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
	// shape and settingsHash are as of the client's Parse.
	shape        statementShape
	settingsHash uint64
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
}

// clientStatements is what a session has prepared. It changes when a message is sent, and back if the message fails.
type clientStatements struct {
	named      map[string]*clientStatement
	namedBytes int
	// unnamed lasts beyond its transaction, as for a driver that describes it in one round trip and binds it in the next.
	unnamed unnamedStatement
	// portals has those whose Execute needs awaitProtocolChange.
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
	s.unnamed.text, s.unnamedChange = text, pendingChange{isInOpenBatch: true}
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
	if statement.Flags&(sqltext.MayCopy|sqltext.Deallocates) == 0 {
		delete(s.portals, string(portal))
		return
	}
	if s.portals == nil {
		s.portals = map[string]*sqltext.Statement{}
	}
	s.portals[string(portal)] = statement
}

// serverStatement is prepared on a server connection, and serves each client statement with its key, shape and
// settings. Literals such as timestamps are resolved by the settings at the Parse.
type serverStatement struct {
	name         string
	shape        statementShape
	settingsHash uint64
	// verifiedFor may use it in any case: it was prepared for that one.
	verifiedFor *clientStatement
	lastUse     uint64
}

// serverStatements is a server connection's LRU cache.
type serverStatements struct {
	entries   map[statementKey]*serverStatement
	textBytes int
	// clock counts uses, and so also gives unique names.
	clock uint64
	// obsoleteNames are closed before the next Parse.
	obsoleteNames []string
}

func (s *serverStatements) find(statement *clientStatement) *serverStatement {
	entry := s.entries[statement.key]
	if entry == nil || entry.verifiedFor != statement &&
		(!entry.shape.isKnown || entry.shape != statement.shape || entry.settingsHash != statement.settingsHash) {
		return nil
	}
	s.clock++
	entry.lastUse = s.clock
	return entry
}

func (s *serverStatements) evict(key statementKey) {
	if entry := s.entries[key]; entry != nil {
		delete(s.entries, key)
		s.textBytes -= len(key.text)
		s.obsoleteNames = append(s.obsoleteNames, entry.name)
	}
}

func (s *serverStatements) add(key statementKey) *serverStatement {
	s.evict(key)
	for len(s.entries) >= maxServerStatementCount || s.textBytes > maxServerStatementBytes {
		oldestKey, oldestUse := statementKey{}, s.clock+1
		for key, entry := range s.entries {
			if entry.lastUse < oldestUse {
				oldestKey, oldestUse = key, entry.lastUse
			}
		}
		s.evict(oldestKey)
	}
	if s.entries == nil {
		s.entries = map[statementKey]*serverStatement{}
	}
	s.clock++
	entry := &serverStatement{name: reservedPrefix + strconv.FormatUint(s.clock, 10), lastUse: s.clock}
	s.entries[key] = entry
	s.textBytes += len(key.text)
	return entry
}

// prepare sends a statement under a new name, and asks for its shape.
func (c *serverConnection) prepare(statement *clientStatement, from origin, settingsHash uint64) *serverStatement {
	entry := c.statements.add(statement.key)
	entry.settingsHash = settingsHash
	for _, name := range c.statements.obsoleteNames {
		c.output = pgwire.AppendStatementMessage(c.output, pgwire.Close, name)
		c.expect(request{messageType: pgwire.Close, origin: forClient, prepared: &serverStatement{name: name}})
	}
	c.statements.obsoleteNames = nil
	var created *clientStatement
	if from == fromClient {
		created, entry.verifiedFor = statement, statement
	}
	key := statement.getResolvedKey()
	c.output = pgwire.AppendParse(c.output, entry.name, key.text, key.parameterTypes)
	c.expect(request{messageType: pgwire.Parse, origin: from, statement: created, prepared: entry})
	c.output = pgwire.AppendStatementMessage(c.output, pgwire.Describe, entry.name)
	c.expect(request{messageType: pgwire.Describe, origin: forClient, statement: created, prepared: entry})
	return entry
}

func (c *serverConnection) prepareAlias(name string, key statementKey, from origin) {
	c.aliases[name] = true
	c.output = pgwire.AppendStatementMessage(c.output, pgwire.Close, name)
	c.expect(request{messageType: pgwire.Close, origin: from})
	c.output = pgwire.AppendParse(c.output, name, key.text, key.parameterTypes)
	c.expect(request{messageType: pgwire.Parse, origin: from})
}
