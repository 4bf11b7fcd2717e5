// Package recovery confirms the ownership of shards after a server start, and recovers from lost commits.
package recovery
