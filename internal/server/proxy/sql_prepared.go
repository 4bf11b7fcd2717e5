package proxy

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A statement of SQL's PREPARE is on the session's pinned connection to the source, which alone knows whether it
// exists. A shard gets it as a statement of the protocol with the same name, just before the client's EXECUTE.

const preparedQuery = `SELECT statement, pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' ')
	FROM pg_catalog.pg_prepared_statements WHERE name = $1 AND from_sql`

// execution is what an EXECUTE passes to its statement.
type execution struct {
	name string
	// parameterTypes is encoded as in a Parse.
	parameterTypes string
	arguments      []route.Parameter
}

// followExecute makes an EXECUTE's subject the statement that it runs, if that is known.
func (s *session) followExecute(found *subject) error {
	name := found.plan.Name
	values, err := s.runQuery(destination{side: s.proxy.sourceSide}, preparedQuery, name)
	if err != nil || len(values) == 0 {
		return err
	}
	// The text is that of the whole Query.
	catalog := s.proxy.source.Catalog.GetRouting()
	statements := s.proxy.planner.PlanText(catalog, s.getEnvironment(), values[0]).Statements
	statements = slices.DeleteFunc(slices.Clone(statements), func(candidate route.Statement) bool {
		return candidate.Kind != route.Prepare || candidate.Name != name
	})
	types := strings.Fields(values[1])
	var declaredTypes []uint32
	encoded := binary.BigEndian.AppendUint16(nil, uint16(len(types)))
	for _, text := range types {
		oid, _ := strconv.ParseUint(text, 10, 32) // The server has formatted it.
		encoded, declaredTypes = binary.BigEndian.AppendUint32(encoded, uint32(oid)), append(declaredTypes, uint32(oid))
	}
	parameters := appendParameters(nil, found.parameterTypes, found.arguments)
	arguments, err := found.statement.GetArguments(parameters, declaredTypes...)
	if err != nil || len(statements) != 1 {
		return err
	}
	found.statement, found.execution = statements[0].GetPrepared(), &execution{name, string(encoded), arguments}
	found.plan = found.statement.Plan
	return nil
}

// prepareExecuted precedes an EXECUTE on the session's server connection.
func (s *session) prepareExecuted(found *subject) (hasRequests bool) {
	server := s.server
	if found.execution == nil || server.side.isSource() {
		return false
	}
	key := statementKey{
		text:           string(found.statement.AppendText(nil, server.side.schema)),
		parameterTypes: server.localizeTypes(found.execution.parameterTypes),
	}
	server.prepareAlias(found.execution.name, key, forRouting)
	return true
}
