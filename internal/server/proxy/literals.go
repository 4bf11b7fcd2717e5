package proxy

import (
	"math/rand/v2"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// A Parse gives a literal such as '2020-01-02'::timestamptz its value, by the settings at that time. So the proxy reads
// those with the client's Parse, and applies them while it prepares the statement again.

var literalSettingsQuery = "SELECT pg_catalog.current_setting('" +
	strings.Join(sqltext.LiteralSettings, "'), pg_catalog.current_setting('") + "')"

// readLiteralSettings fills in target's shape.literalSettings.
func (c *serverConnection) readLiteralSettings(target *serverStatement) {
	c.sendHiddenCommand(literalSettingsQuery, request{origin: forClient, prepared: target})
}

// switchLiteralSettings changes the settings that differ, until the end of the transaction.
func (c *serverConnection) switchLiteralSettings(from, to statementShape) {
	if from.literalSettings == "" || to.literalSettings == "" {
		return
	}
	oldValues := pgwire.Fields{Rest: []byte(from.literalSettings)}
	newValues := pgwire.Fields{Rest: []byte(to.literalSettings)}
	oldValues.ReadCount()
	newValues.ReadCount()
	for _, name := range sqltext.LiteralSettings {
		oldValue, newValue := string(oldValues.ReadValue()), string(newValues.ReadValue())
		if newValue != oldValue {
			c.sendHiddenCommand("SET LOCAL "+name+" = "+quoteLiteral(newValue), request{origin: forClient})
		}
	}
}

// prepareAgain prepares a statement on the session's connection, and waits for its shape.
func (s *session) prepareAgain(statement *clientStatement) (*serverStatement, error) {
	server, current := s.server, &serverStatement{}
	if statement.shape.literalSettings != "" {
		server.readLiteralSettings(current)
		if err := s.awaitReplies(); err != nil || s.isSkipping() {
			return nil, err
		}
	}
	server.switchLiteralSettings(current.shape, statement.shape)
	prepared := server.prepare(statement, forClient, s.state.getSettingsHash(statement.text))
	server.switchLiteralSettings(statement.shape, current.shape)
	return prepared, s.awaitReplies()
}

// unshareIfSettingsChanged gives a statement a key of its own if its session may now resolve its literals differently.
// After an invalidation the server resolves them by the settings of the next Bind, for every session that shares them.
func (s *sessionState) unshareIfSettingsChanged(statement *clientStatement) {
	mayDiffer := s.hasChangedLiteralSettings || statement.literalSettingsVersion != s.literalSettingsVersion
	if mayDiffer && statement.text.ResolvesLiterals && statement.key.privateID == 0 {
		statement.key.privateID = rand.Uint64()
	}
}
