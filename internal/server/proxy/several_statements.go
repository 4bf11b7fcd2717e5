package proxy

import (
	"encoding/hex"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// textRun is a Query whose statements the router sends as one Query each, so that each takes the path of a single
// statement. The server's implicit transaction block becomes an explicit one, whose commands the client does not see.
//
// Invariants: nothing commits unless the whole text has valid syntax, each statement is lexed under the settings of the
// text's start, and the client gets one ReadyForQuery.
type textRun struct {
	// remaining has the statements that have not been sent.
	remaining []route.CommandText
	// encoding and hasBackslashEscapes are the lexer's settings.
	encoding            string
	hasBackslashEscapes bool
	// isInBlock means that the open transaction is the router's. endsBlock applies if the last command succeeds.
	isInBlock, endsBlock bool
}

// textCommand is a statement of a textRun, or a command of its block. An empty text stands for a Sync.
type textCommand struct {
	text  string
	rules replyRules
}

var errNestedText = &route.Refusal{
	Reason: "the proxy cannot divide the text into its statements", Fix: "Send each statement by itself.",
}

// chooseNext does no I/O. isExplicit is that of the session's transaction.
func (t *textRun) chooseNext(isExplicit, hasFailed bool) textCommand {
	t.isInBlock, t.endsBlock = t.isInBlock && (hasFailed || !t.endsBlock), false
	hide := func(text string, ready readyRule) textCommand {
		t.endsBlock = text != "BEGIN"
		return textCommand{text, replyRules{ready: ready, isHidden: true, hidesBlockWarning: true}}
	}
	switch isDone := hasFailed || len(t.remaining) == 0; {
	case isDone && !t.isInBlock:
		return textCommand{}
	case hasFailed:
		return hide("ROLLBACK", showsReady)
	case isDone:
		return hide("COMMIT", showsIdleReady)
	}
	next := t.remaining[0]
	// Outside a block, the server gives a command that ends or divides one the same warning or error as in an implicit one.
	switch isInner := next.Kind != route.Transaction || next.Control == route.TwoPhase; {
	case isInner && !isExplicit:
		t.isInBlock = true
		return hide("BEGIN", hidesReady)
	case !t.isInBlock:
	case isInner || next.Control == route.Begin:
		t.endsBlock = next.Kind == route.Transaction
	case next.Control == route.Commit && !next.Has(route.Chains):
		return hide("COMMIT", hidesReady)
	default:
		return hide("ROLLBACK", hidesReady)
	}
	t.remaining = t.remaining[1:]
	rules := replyRules{ready: hidesReady, hidesBlockWarning: t.endsBlock, positionOffset: next.Position}
	switch {
	case len(t.remaining) > 0:
	case t.isInBlock:
		rules.withholdsTag = !next.Has(route.HasSeveralCommands)
	default:
		rules.ready = showsReady
	}
	return textCommand{next.Text, rules}
}

// needsSyntaxCheck is false if the planner's grammar accepts each statement, and a syntax error that only the server
// finds would roll back all that precedes it.
func needsSyntaxCheck(statements []route.Statement) bool {
	hasCommitted := false
	for _, statement := range statements {
		if statement.IsUnparsed || hasCommitted && statement.Kind != route.Transaction {
			return len(statements) > 1
		}
		hasCommitted = hasCommitted || statement.Control == route.Commit || statement.Control == route.TwoPhase
	}
	return false
}

// runText begins a textRun.
func (s *session) runText(found *subject) error {
	if s.routing.text != nil {
		return errNestedText
	}
	run := &textRun{
		remaining: found.query.SplitText(), encoding: s.getClientEncoding(),
		hasBackslashEscapes: s.state.hasBackslashEscapes,
	}
	if needsSyntaxCheck(found.query.Statements) {
		var isValid bool
		err := s.querySource(func() (err error) {
			isValid, err = s.proxy.source.IsValidSyntax(found.text.Text, run.encoding, run.hasBackslashEscapes)
			return err
		})
		if err != nil {
			return err
		}
		if !isValid {
			// A Parse raises the server's own error, and never accepts several statements.
			return s.runAsBatch(found)
		}
	}
	s.routing.text, s.routing.filter.hasSentError, s.routing.filter.hasSentReady = run, false, false
	return s.resumeText()
}

// resumeText continues the session's textRun until its end, or until the server reads COPY data.
func (s *session) resumeText() error {
	run, filter := s.routing.text, &s.routing.filter
	if run == nil {
		return nil
	}
	for {
		if err := s.awaitReplies(); err != nil || s.isCopyingIn() {
			return err
		}
		if filter.hasSentReady {
			s.routing.text, filter.replyRules = nil, replyRules{}
			return nil
		}
		next := run.chooseNext(s.routing.transaction.isExplicit, filter.hasSentError)
		filter.replyRules = next.rules
		s.isCancelPending = s.isCancelPending && !filter.hasSentError
		if err := s.runTextCommand(run, next.text); err != nil {
			return err
		}
	}
}

func (s *session) runTextCommand(run *textRun, text string) error {
	if text == "" {
		return s.completeUnit(&unit{needsSync: true})
	}
	if run.hasBackslashEscapes != s.state.hasBackslashEscapes {
		text = route.EscapeStrings(text, run.hasBackslashEscapes)
	}
	if run.encoding != s.getClientEncoding() && strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		// The result is in the present client_encoding.
		const query = "SELECT pg_catalog.convert_from(pg_catalog.decode($1, 'hex'), $2)"
		values, err := s.runQuery(destination{side: s.getCurrentSide()}, query, hex.EncodeToString([]byte(text)), run.encoding)
		if err != nil {
			return s.reportFailure(newUnit(&pgproto3.Query{}), err)
		}
		text = values[0]
	}
	return s.completeUnit(newUnit(&pgproto3.Query{String: text}))
}

func (s *session) getClientEncoding() string {
	parameters := s.state.reportedParameters
	index := slices.IndexFunc(parameters, func(reported pgwire.Parameter) bool { return reported.Name == "client_encoding" })
	if index < 0 {
		return "UTF8"
	}
	return parameters[index].Value
}

// runAsBatch runs a Query in the extended protocol, where the router can act between its statement and its commit.
func (s *session) runAsBatch(found *subject) error {
	filter := &s.routing.filter
	withheldBefore := filter.withholdsTag
	filter.hidesExtendedReplies, filter.withholdsTag = true, withheldBefore || !s.routing.transaction.isExplicit
	batch := newUnit(&pgproto3.Parse{Query: found.text.Text}, &pgproto3.Bind{},
		&pgproto3.Describe{ObjectType: portalTarget}, &pgproto3.Execute{})
	batch.needsSync, batch.isAnnounced = true, true
	err := s.completeUnit(batch)
	if err == nil {
		err = s.awaitReplies()
	}
	filter.hidesExtendedReplies, filter.withholdsTag = false, withheldBefore
	s.statements.unnamed = unnamedStatement{}
	return err
}
