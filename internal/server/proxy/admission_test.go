package proxy

import (
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// installMetadata creates what the proxy reads of a split that has its fence. test/proxy runs a real one.
func (f *fixture) installMetadata() {
	f.exec(f.admin, `CREATE SCHEMA metadata;
		CREATE FUNCTION metadata.get_incarnation() RETURNS text RETURN 'current';
		CREATE TABLE metadata.store AS SELECT true AS has_fence;
		CREATE TABLE metadata.ownership AS SELECT 0 AS shard, 1 AS epoch, true AS is_owner, 'current' AS confirmed_incarnation;
		CREATE TABLE items (id int); GRANT ALL ON items TO PUBLIC`)
}

func TestRefusalAppliesNothingOfItsTransaction(t *testing.T) {
	f := newFixture(t)
	f.installMetadata()
	client := f.connect()
	for _, change := range []string{"is_owner = false, epoch = 2", "confirmed_incarnation = 'before a restart'"} {
		f.exec(client, "BEGIN", "INSERT INTO items VALUES (1)")
		f.exec(f.admin, "UPDATE metadata.ownership SET "+change)
		f.requireCode(f.tryExec(client, "TABLE items"), pgwire.StatementRefused)
		f.exec(client, "COMMIT")
		f.exec(f.admin, "UPDATE metadata.ownership SET is_owner = true, epoch = 3, confirmed_incarnation = 'current'")
		f.requireValue(client, "SELECT count(*) FROM items", "0")
	}
}

func TestPortalThatWasBoundBeforeAHandoffIsRefused(t *testing.T) {
	f := newFixture(t)
	f.installMetadata()
	c := &comparison{fixture: f, proxied: f.hijack(f.connect())}
	c.exchange(c.proxied, append(newParse("", "COPY items TO STDOUT"), &pgproto3.Bind{}, &pgproto3.Flush{}), "BindComplete", 1)
	f.exec(f.admin, "UPDATE metadata.ownership SET is_owner = false, epoch = 2")
	c.requireReply(c.exchange(c.proxied, messages{&pgproto3.Execute{}, &pgproto3.Sync{}}, "ReadyForQuery", 1), "ErrorResponse TS005")
}

func TestSourceThatIsRestoredFromBeforeItsFenceIsRefused(t *testing.T) {
	var mayHaveHandedOff atomic.Bool
	mayHaveHandedOff.Store(true)
	f := newFixture(t, func(options *Options) {
		options.MayHaveHandedOff = func(bool) bool { return mayHaveHandedOff.Load() }
	})
	client := f.connect()
	f.requireCode(f.tryExec(client, "TABLE pg_am"), pgwire.StatementRefused)
	f.installMetadata()
	f.exec(f.admin, "UPDATE metadata.store SET has_fence = false; UPDATE metadata.ownership SET confirmed_incarnation = 'old'")
	f.requireCode(f.tryExec(client, "TABLE items"), pgwire.StatementRefused)
	mayHaveHandedOff.Store(false)
	f.exec(client, "TABLE items")
}

func TestAbortThatTheProxyHasNotHeardOfRefusesNothing(t *testing.T) {
	f := newFixture(t, func(options *Options) {
		options.MayHaveHandedOff = func(needsCurrentAnswer bool) bool { return !needsCurrentAnswer }
	})
	f.exec(f.connect(), "TABLE pg_am")
}

func TestErrorOfTheFenceBecomesARefusal(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	for raised, expected := range map[string]string{"TS001": "TS005", "TS002": "TS005", "TS003": "TS003", "TS004": "TS005"} {
		f.requireCode(f.tryExec(client, "DO $$ BEGIN RAISE SQLSTATE '"+raised+"'; END $$"), expected)
	}
}
