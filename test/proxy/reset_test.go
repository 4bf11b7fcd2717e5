package proxy

import (
	"io"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

const fromAccount = " FROM accounts WHERE id = {a}"

// runResetSession has a startup parameter that gives these sessions one connection of their own to each database.
func (c *freightCluster) runResetSession(t *testing.T, run func(sqlClient)) {
	client := sqlClient{t, must(pgx.Connect(t.Context(), c.proxyURL+"&work_mem=7MB"))}
	run(client)
	// The proxy closes the socket after it has ended the session's reservation of the connection.
	socket := must(client.PgConn().Hijack()).Conn
	defer socket.Close()
	must(socket.Write(must((&pgproto3.Terminate{}).Encode(nil))))
	must(io.ReadAll(socket))
}

// requireNoInheritedState runs sessions one after another on one backend, with statements after which the proxy
// shortens the reset, and with one after which it must not.
func (c *freightCluster) requireNoInheritedState(t *testing.T) {
	runSession := func(run func(sqlClient)) { c.runResetSession(t, run) }
	// A connection's first reset is never the short one.
	for range 2 {
		runSession(func(client sqlClient) {
			client.run("BEGIN", "INSERT INTO shipments (account_id) VALUES ({a})", "ROLLBACK")
		})
		runSession(func(client sqlClient) { client.run("SELECT lastval()" + fromAccount + " => 55000") })
	}
	runSession(func(client sqlClient) { client.run("INSERT INTO stamps (account_id) VALUES ({a}) => INSERT 0 1") })
	runSession(func(client sqlClient) { client.run("SELECT current_setting('lock_timeout')" + fromAccount + " => 0") })
}

// requireNoStateOfOperator takes a cluster whose source owns every shard.
func (c *freightCluster) requireNoStateOfOperator(t *testing.T) {
	// Through the proxy, DDL takes effect in its catalog at once.
	c.runResetSession(t, func(client sqlClient) {
		client.run(`CREATE FUNCTION negate(int8) RETURNS int8 LANGUAGE plpgsql
			AS $$ BEGIN PERFORM set_config('lock_timeout', '77s', false); RETURN -$1; END $$`,
			"CREATE OPERATOR <-> (RIGHTARG = int8, FUNCTION = negate)")
	})
	c.runResetSession(t, func(client sqlClient) { client.run("SELECT <-> id" + fromAccount) })
	c.runResetSession(t, func(client sqlClient) {
		client.run("SELECT current_setting('lock_timeout')"+fromAccount+" => 0", "DROP FUNCTION negate CASCADE")
	})
}
