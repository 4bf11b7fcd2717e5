package proxy

import (
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// serverStatement is prepared on a server connection, and serves each client statement with its key and shape.
type serverStatement struct {
	name  string
	shape statementShape
	// verifiedFor may use it in any case: it was prepared for that one.
	verifiedFor *clientStatement
	lastUse     uint64
	// catalog is the planner's at the time of the Parse.
	catalog *route.Catalog
	// arrayColumns has the result columns whose type is in Description.ArrayTypes.
	arrayColumns []int
}

// serverStatements is a server connection's LRU cache.
type serverStatements struct {
	entries   map[statementKey]*serverStatement
	textBytes int
	// clock counts uses, and so also gives unique names.
	clock uint64
	// obsoleteNames are closed before the next Parse.
	obsoleteNames []string
	// hasSchemas means that a text can have an entry for each shard of the database.
	hasSchemas bool
}

func (s *serverStatements) find(statement *clientStatement, schema string) *serverStatement {
	key := statement.key
	key.schema = schema
	entry := s.entries[key]
	if entry == nil || entry.verifiedFor != statement && (!entry.shape.isKnown || entry.shape != statement.shape) {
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
	maxCount := maxServerStatementCount
	if key.schema != "" || s.hasSchemas {
		maxCount, s.hasSchemas = maxSchemaStatementCount, true
	}
	for len(s.entries) >= maxCount || s.textBytes > maxServerStatementBytes {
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

// forgetStatements follows a DEALLOCATE ALL.
func (c *serverConnection) forgetStatements() {
	c.statements = serverStatements{clock: c.statements.clock}
	c.hasResetStatements, c.hasProbeStatement = false, false
	clear(c.aliases)
}

// addStatement returns the entry for a Parse that the caller sends next.
func (c *serverConnection) addStatement(key statementKey, from origin) *serverStatement {
	entry := c.statements.add(key)
	for _, name := range c.statements.obsoleteNames {
		c.output = pgwire.AppendStatementMessage(c.output, pgwire.Close, name)
		c.expect(request{messageType: pgwire.Close, origin: from, prepared: &serverStatement{name: name}})
	}
	c.statements.obsoleteNames = nil
	return entry
}

// ownStatement is the verifiedFor of each statement of the router.
var ownStatement = &clientStatement{}

// noArguments is the end of a Bind without parameters.
const noArguments = "\x00\x00\x00\x00\x00\x00"

// sendCall runs a command of the router, and keeps it prepared. arguments is the end of its Bind. It uses the unnamed
// portal unless the client does.
func (c *serverConnection) sendCall(from origin, sql, parameterTypes, arguments string) {
	key := statementKey{text: sql, parameterTypes: parameterTypes, privateID: 1}
	entry := c.statements.entries[key]
	if entry == nil || entry.verifiedFor != ownStatement {
		entry = c.addStatement(key, from)
		entry.verifiedFor = ownStatement
		c.output = pgwire.AppendParse(c.output, entry.name, sql, parameterTypes)
		c.expect(request{messageType: pgwire.Parse, origin: from, prepared: entry})
	}
	c.statements.clock++
	entry.lastUse, c.hasOwnCallInBatch = c.statements.clock, true
	portal := ""
	if c.part.hasUnnamedPortal {
		// An earlier call may have failed before its Close.
		portal = reservedPrefix + "call"
		c.closePortal(portal, from)
	}
	c.output = pgwire.AppendHeader(c.output, pgwire.Bind, len(portal)+len(entry.name)+len(arguments)+2)
	c.output = append(append(append(append(append(c.output, portal...), 0), entry.name...), 0), arguments...)
	c.output = append(append(pgwire.AppendHeader(c.output, pgwire.Execute, len(portal)+5), portal...), 0, 0, 0, 0, 0)
	c.expect(request{messageType: pgwire.Bind, origin: from})
	c.expect(request{messageType: pgwire.Execute, origin: from})
	if portal != "" {
		c.closePortal(portal, from)
	}
}

func (c *serverConnection) closePortal(name string, from origin) {
	c.output = pgwire.AppendEncoded(c.output, &pgproto3.Close{ObjectType: portalTarget, Name: name})
	c.expect(request{messageType: pgwire.Close, origin: from})
}

// collectRows makes the rows of the last sendCall go to attempt.values.
func (c *serverConnection) collectRows() {
	pending := c.requests.listPending()
	for index := len(pending) - 1; ; index-- {
		if pending[index].messageType == pgwire.Execute {
			pending[index].collectsRows = true
			return
		}
	}
}

// sendQuery is sendCall with parameters and results in text format.
func (c *serverConnection) sendQuery(from origin, sql string, values ...string) {
	c.sendCall(from, sql, emptyStatementKey.parameterTypes, encodeArguments(values...))
}

// encodeArguments returns the end of a Bind in text format.
func encodeArguments(values ...string) string {
	if len(values) == 0 {
		return noArguments
	}
	arguments := binary.BigEndian.AppendUint16([]byte{0, 0}, uint16(len(values)))
	for _, value := range values {
		arguments = append(binary.BigEndian.AppendUint32(arguments, uint32(len(value))), value...)
	}
	return string(append(arguments, 0, 0))
}

// prepare sends a statement under a new name, and asks for its shape.
func (c *serverConnection) prepare(statement *clientStatement, from origin, settingsHash uint64) *serverStatement {
	statement.key.settingsHash = settingsHash
	key := statement.key
	key.schema = c.getRenamedSchema()
	entry := c.addStatement(key, forClient)
	var created *clientStatement
	if from == fromClient {
		created, entry.verifiedFor = statement, statement
	}
	if from != fromClient {
		// The caller has applied these settings.
		entry.shape.literalSettings = statement.shape.literalSettings
	} else if statement.key.privateID != 0 && c.hasExecuteInBatch && c.upstream.CanReadSettings {
		// That Execute may have changed a setting, which the server reports only at the end of the batch.
		c.readLiteralSettings(entry)
	}
	key = statement.getResolvedKey()
	c.appendParse(entry.name, key.text, key.parameterTypes)
	c.expect(request{messageType: pgwire.Parse, origin: from, statement: created, prepared: entry})
	c.output = pgwire.AppendStatementMessage(c.output, pgwire.Describe, entry.name)
	c.expect(request{messageType: pgwire.Describe, origin: forClient, statement: created, prepared: entry})
	return entry
}

// sendHiddenCommand runs sql without replacing the client's unnamed statement or portal. execute gets its rows.
func (c *serverConnection) sendHiddenCommand(sql string, execute request) {
	const name = reservedPrefix + "command"
	c.output = pgwire.AppendEncoded(c.output, &pgproto3.Close{ObjectType: pgwire.StatementTarget, Name: name},
		&pgproto3.Parse{Name: name, Query: sql}, &pgproto3.Bind{DestinationPortal: name, PreparedStatement: name},
		&pgproto3.Execute{Portal: name}, &pgproto3.Close{ObjectType: 'P', Name: name})
	for _, messageType := range []byte{pgwire.Close, pgwire.Parse, pgwire.Bind} {
		c.expect(request{messageType: messageType, origin: execute.origin})
	}
	execute.messageType = pgwire.Execute
	c.expect(execute)
	c.expect(request{messageType: pgwire.Close, origin: execute.origin})
}

func (c *serverConnection) prepareAlias(name string, key statementKey, from origin) {
	c.aliases[name] = true
	c.output = pgwire.AppendStatementMessage(c.output, pgwire.Close, name)
	c.expect(request{messageType: pgwire.Close, origin: from})
	c.output = pgwire.AppendParse(c.output, name, key.text, key.parameterTypes)
	c.expect(request{messageType: pgwire.Parse, origin: from})
}
