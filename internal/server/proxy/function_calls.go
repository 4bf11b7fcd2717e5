package proxy

import (
	"encoding/binary"
)

// largeObjectCalls has, by OID, a statement with the plan of each function that drivers call by a FunctionCall message.
// PostgreSQL never changes these OIDs.
var largeObjectCalls = map[uint32]string{
	715: "lo_create($1)", 952: "lo_open($1, $2)", 953: "lo_close($1)", 954: "loread($1, $2)", 955: "lowrite($1, $2)",
	956: "lo_lseek($1, $2, $3)", 957: "lo_creat($1)", 958: "lo_tell($1)", 964: "lo_unlink($1)", 1004: "lo_truncate($1, $2)",
	3170: "lo_lseek64($1, $2, $3)", 3171: "lo_tell64($1)", 3172: "lo_truncate64($1, $2)",
}

// planFunctionCall plans a FunctionCall like the SELECT of its function, if that is known.
func (s *session) planFunctionCall(found *subject) error {
	body := found.unit.getFrame(0).GetBody()
	if len(body) < 4 || largeObjectCalls[binary.BigEndian.Uint32(body)] == "" {
		return nil
	}
	call := subject{text: s.proxy.statements.Classify([]byte("SELECT pg_catalog." + largeObjectCalls[binary.BigEndian.Uint32(body)]))}
	if err := s.refreshCatalog(call.text); err != nil {
		return err
	}
	s.planText(&call)
	s.recordTraffic(&call)
	found.plan = call.plan
	return nil
}
