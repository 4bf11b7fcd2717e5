package proxy

import "testing"

// The server would otherwise keep the locks of a lost proxy host for the kernel's two hours.
func TestServerProbesTheConnectionOfAClientSession(t *testing.T) {
	f := newFixture(t)
	connection := f.connect()
	f.exec(connection, "RESET ALL")
	f.requireValue(connection, `SELECT concat_ws(' ', current_setting('tcp_keepalives_idle'),
		current_setting('tcp_keepalives_interval'), current_setting('tcp_keepalives_count'))`, "5 1 5")
}
