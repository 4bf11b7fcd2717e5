package proxy

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	statePoolSize = 3
	stateRoles    = `CREATE ROLE tenant ROLE application; CREATE ROLE sandbox ROLE application;
		CREATE ROLE administrator SUPERUSER LOGIN PASSWORD 'secret'; CREATE ROLE restricted LOGIN PASSWORD 'secret' IN ROLE tenant`
	// The role tenant sees only the shipments of the account before the dot in app.account, and
	// sandbox has a table of that name.
	stateSchema = `CREATE SCHEMA sandbox; CREATE TABLE sandbox.shipments AS SELECT id, account_id, -1 AS weight FROM shipments;
		CREATE TABLE sandbox.notes (LIKE notes);
		GRANT USAGE ON SCHEMA sandbox TO sandbox; GRANT ALL ON ALL TABLES IN SCHEMA public, sandbox TO tenant, sandbox;
		GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO tenant;
		ALTER TABLE shipments ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own_rows ON shipments TO tenant USING (account_id::text = split_part(current_setting('app.account', true), '.', 1));
		CREATE FUNCTION enter_tenant(account text, is_local bool) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM set_config('app.account', account, is_local), set_config('role', 'tenant', is_local); END $$;
		CREATE FUNCTION leave_tenant() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RESET ROLE; RESET TimeZone; END $$;
		CREATE FUNCTION set_context(name text, value text) RETURNS text RETURN set_config('app.' || name, value, false);
		CREATE FUNCTION set_local_context(name text, value text) RETURNS text LANGUAGE sql
			AS $$ SELECT set_config('app.' || name, value, true) $$;
		CREATE TEXT SEARCH CONFIGURATION words (COPY = english);
		CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$;
		CREATE FUNCTION mark_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.amount := -1; RETURN NEW; END $$;
		CREATE TRIGGER mark_update BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION mark_update()`
	stateColumns = "SELECT current_user, concat(current_setting('app.account', true)), current_setting('TimeZone'), "
)

// startStateCluster returns a cluster that is cut over, with statePoolSize connections to each database. The shards'
// server has another time zone than the source's.
func startStateCluster(t *testing.T) *freightCluster {
	c := createFreightServers(t)
	runSQL(t, c.source.GetURL("postgres"), stateRoles)
	runSQL(t, c.shards.GetURL("postgres"), stateRoles)
	for _, address := range []string{c.sourceURL, c.unsplitURL} {
		runSQL(t, address, freightSchema+";"+stateSchema)
	}
	c.startNodes(false, freightGroupFlags...)
	directory, unconfigured := filepath.Dir(c.settings.Path), cluster{T: t, executable: c.executable}
	unconfigured.runCommand("cluster", "down", "--dir", directory)
	settings := fmt.Appendf(must(os.ReadFile(c.settings.Path)), "proxy:\n  pool_size: %d\n", statePoolSize)
	if err := os.WriteFile(c.settings.Path, settings, 0o600); err != nil {
		t.Fatal(err)
	}
	unconfigured.runCommand("cluster", "up", "--dir", directory)
	c.requireStateRefusalInReport()
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries")
	runSQL(t, c.shards.GetURL("postgres"), "ALTER ROLE application SET TimeZone = 'Asia/Tokyo'")
	return c
}

// requireStateRefusalInReport takes a cluster whose source owns every shard.
func (c *freightCluster) requireStateRefusalInReport() {
	client := sqlClient{c.T, c.connect(c.proxyURL)}
	defer func() { _ = client.Close(c.Context()) }()
	client.run("SELECT setseed(0)", "UPDATE accounts SET balance = random() WHERE id = -1 => UPDATE 0")
	// The exit status is that of a report with a refusal.
	report, err := c.tryCommand("queries")
	if output := fmt.Sprint(string(report), err); !strings.Contains(output, "calls random") {
		c.Fatalf("the report lacks the refusal of random after setseed:\n%s", output)
	}
}

// openStateSession logs in to the proxy and to the unsplit database as user.
func (c *freightCluster) openStateSession(t *testing.T, user string) *comparedSession {
	connect := func(address string) *pgconn.HijackedConn {
		parsed := must(url.Parse(address))
		parsed.User = url.UserPassword(user, "secret")
		connection := must(must(pgconn.Connect(t.Context(), parsed.String())).Hijack())
		t.Cleanup(func() { _ = connection.Conn.Close() })
		return connection
	}
	return &comparedSession{T: t, proxied: connect(c.proxyURL), unsplit: connect(c.unsplitURL)}
}

// compareMessages returns the replies, and fails unless both servers have sent them.
func (s *comparedSession) compareMessages(description string, sent messages) string {
	s.Helper()
	expected, actual := s.send(s.unsplit, nil, sent), s.send(s.proxied, nil, sent)
	if actual != expected {
		s.Fatalf("%s\nthe unsplit database sent:\n%s\nthe proxy sent:\n%s", description, expected, actual)
	}
	return actual
}

// compareQueries takes texts as sqlClient does. One with the suffix " => SQLSTATE" goes only to the proxy.
func (s *comparedSession) compareQueries(texts ...string) {
	s.Helper()
	for _, text := range texts {
		text, code, hasCode := strings.Cut(accountReplacer.Replace(text), " => ")
		sent := messages{&pgproto3.Query{String: text}}
		if !hasCode {
			s.compareMessages(text[:min(len(text), 200)], sent)
		} else if replies := s.send(s.proxied, nil, sent); !strings.Contains(replies, "ERROR "+code) {
			s.Fatalf("%s returned %s, expected %s", text, replies, code)
		}
	}
}
