package proxy

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// Clients with different values of application_name share connections, so a backend's default is ''. A SET of the
// startup's value therefore follows each command that resets it, and the client does not get that SET's reply.

// formatApplicationNameCommand is not set_config, which a database may deny its roles.
func formatApplicationNameCommand(name string) string {
	return "SET application_name = " + quoteLiteral(name)
}

func (s *sessionState) needsApplicationName(statement *sqltext.Statement) bool {
	return len(statement.ApplicationNameResets) > 0 && s.applicationName != ""
}

// insertApplicationName returns the Query for statement with the added commands.
func (s *sessionState) insertApplicationName(statement *sqltext.Statement) pgwire.Frame {
	var text []byte
	offset := 0
	for _, reset := range statement.ApplicationNameResets {
		text = append(text, statement.Text[offset:reset.Offset]+";"+formatApplicationNameCommand(s.applicationName)...)
		offset = reset.Offset
	}
	query := &pgproto3.Query{String: string(text) + statement.Text[offset:]}
	return pgwire.Frame{Type: pgwire.Query, Bytes: pgwire.AppendEncoded(nil, query)}
}

// countCommand takes a CommandComplete of a Query, and reports whether it is for one of the client's own commands.
func (r *request) countCommand() (isFromClient bool) {
	if len(r.insertedAfter) > 0 && r.insertedAfter[0].Index < r.commandCount {
		r.insertedAfter = r.insertedAfter[1:]
		return false
	}
	r.commandCount++
	return true
}
