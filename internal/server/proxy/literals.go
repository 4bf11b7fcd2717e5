package proxy

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// A Parse gives a literal such as '2020-01-02'::timestamptz its value, by the settings at that time. So the proxy keeps
// those with the client's Parse, and applies them while it prepares the statement again.

// reportedLiteralSettings has those of sqltext.LiteralSettings that the server reports by ParameterStatus.
var reportedLiteralSettings = []string{
	"TimeZone", "DateStyle", "IntervalStyle", "client_encoding", "standard_conforming_strings",
}

var literalSettingsQuery = "SELECT pg_catalog.current_setting('" +
	strings.Join(reportedLiteralSettings, "'), pg_catalog.current_setting('") + "')"

// encodeLiteralSettings returns what literalSettingsQuery would have returned at the client's last ReadyForQuery.
func (s *sessionState) encodeLiteralSettings() string {
	row := &pgproto3.DataRow{}
	for _, name := range reportedLiteralSettings {
		index := slices.IndexFunc(s.reportedParameters, func(reported pgwire.Parameter) bool { return reported.Name == name })
		if index < 0 {
			return ""
		}
		row.Values = append(row.Values, []byte(s.reportedParameters[index].Value))
	}
	return string(pgwire.AppendEncoded(nil, row)[pgwire.HeaderLength:])
}

// readLiteralSettings fills in target's shape.literalSettings. After its Execute the server refuses a command such as
// VACUUM in the same batch, so it must be next to one of the client's.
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
	for _, name := range reportedLiteralSettings {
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
	prepared := server.prepare(statement, forClient, s.getSettingsHash(statement.text))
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
