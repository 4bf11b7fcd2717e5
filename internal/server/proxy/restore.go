package proxy

import "time"

// A restore or a failover can take from a sink what a stream had given it: the shards' rows from the source, or reference
// rows from a shard. It also ends every connection. So what a wait for a stream has shown holds only for the connections
// that were open by then, or whose server has not restarted since.

// confirmServer precedes a request on the session's server connection, which is to chosen.side.
func (s *session) confirmServer(chosen destination) error {
	if !chosen.side.isSource() {
		return s.confirmReferences(chosen.referenceUse)
	}
	waitTime := s.routing.totalWaitTime
	s.routing.totalWaitTime = time.Time{}
	if waitTime.IsZero() || s.server.openTime.Before(waitTime) {
		return nil
	}
	_, err := s.awaitStreams(s.proxy.waits.total)
	return err
}
