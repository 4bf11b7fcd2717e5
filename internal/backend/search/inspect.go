package search

// IsResetRequest lets a fault-injecting proxy recognize a call of change.Sink's Reset.
func IsResetRequest(method, body []byte) bool {
	return string(method) == methodCommit && len(body) > 0 && commandKind(body[0]) == commandReset
}
