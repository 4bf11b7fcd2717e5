package proxy

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

type messages = []pgproto3.FrontendMessage

func newQuery(sql string) messages { return messages{&pgproto3.Query{String: sql}} }

func newParse(name, sql string) messages { return messages{&pgproto3.Parse{Name: name, Query: sql}} }

func newCall(name string, arguments ...string) messages {
	bind := &pgproto3.Bind{PreparedStatement: name}
	for _, argument := range arguments {
		bind.Parameters = append(bind.Parameters, []byte(argument))
	}
	return messages{bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}}
}

func newUnnamed(sql string, arguments ...string) messages {
	return append(newParse("", sql), newCall("", arguments...)...)
}

func newDescribe(name string) messages {
	return messages{&pgproto3.Describe{ObjectType: 'S', Name: name}}
}
func newClose(name string) messages { return messages{&pgproto3.Close{ObjectType: 'S', Name: name}} }

var (
	syncMessage  = messages{&pgproto3.Sync{}}
	flushMessage = messages{&pgproto3.Flush{}}
	copyDone     = messages{&pgproto3.CopyDone{}}
)

func newCopyData(data string) messages { return messages{&pgproto3.CopyData{Data: []byte(data)}} }

// comparison sends the same messages to the server and to the proxy, and requires the same replies. Whenever the proxied
// session is outside a transaction, another client takes the pool's only connection and changes its state.
type comparison struct {
	*fixture
	direct, proxied *pgconn.HijackedConn
	other           *pgx.Conn
	history         []string
}

// newComparison gives each side a schema of its own, with the same tables.
func newComparison(t *testing.T, configure ...func(*Options)) *comparison {
	f := newFixture(t, configure...)
	owner := f.connectDirectly()
	for _, schema := range []string{"direct", "proxied"} {
		f.exec(owner, "CREATE SCHEMA "+schema, "SET search_path = "+schema, "CREATE TABLE items (id int PRIMARY KEY)",
			"CREATE VIEW constant AS SELECT 1 AS id")
	}
	return &comparison{
		fixture: f, other: f.connect("search_path=proxied"), proxied: f.hijack(f.connect("search_path=proxied")),
		direct: f.hijack(f.connectTo(f.getURL(f.getDirectAddress(), f.user, userPassword, "search_path=direct"))),
	}
}

func describeReply(reply pgproto3.BackendMessage) string {
	switch reply := reply.(type) {
	case *pgproto3.ErrorResponse:
		return "ErrorResponse " + reply.Code
	case *pgproto3.NoticeResponse:
		return "NoticeResponse " + reply.Code
	case *pgproto3.RowDescription:
		text := "RowDescription"
		for _, field := range reply.Fields {
			text += fmt.Sprintf(" %s:%d", field.Name, field.DataTypeOID)
		}
		return text
	case *pgproto3.DataRow:
		return fmt.Sprintf("DataRow %s", reply.Values)
	case *pgproto3.CommandComplete:
		return "CommandComplete " + string(reply.CommandTag)
	case *pgproto3.ReadyForQuery:
		return "ReadyForQuery " + string(reply.TxStatus)
	default:
		return fmt.Sprintf("%s %v", reflect.TypeOf(reply).Elem().Name(), reply)
	}
}

// exchange returns the replies up to the lastCount-th that begins with last.
func (c *comparison) exchange(side *pgconn.HijackedConn, sent messages, last string, lastCount int) (replies []string) {
	c.Helper()
	for _, message := range sent {
		side.Frontend.Send(message)
	}
	flushed := make(chan error, 1)
	go func() { flushed <- side.Frontend.Flush() }()
	for lastCount > 0 {
		reply, err := side.Frontend.Receive()
		if err != nil {
			c.Fatalf("%v after the replies %q to:\n%s", err, replies, strings.Join(c.history, "\n"))
		}
		if status, isStatus := reply.(*pgproto3.ParameterStatus); isStatus {
			side.ParameterStatuses[status.Name] = status.Value
			continue
		}
		replies = append(replies, describeReply(reply))
		if strings.HasPrefix(replies[len(replies)-1], last) {
			lastCount--
		}
	}
	c.requireNoError(<-flushed)
	return replies
}

func (c *comparison) compareUntil(last string, lastCount int, parts ...messages) []string {
	c.Helper()
	sent := slices.Concat(parts...)
	for _, message := range sent {
		c.history = append(c.history, fmt.Sprintf("%T %.200s", message, fmt.Sprint(message)))
	}
	c.history = append(c.history[max(0, len(c.history)-25):], "")
	expected, actual := c.exchange(c.direct, sent, last, lastCount), c.exchange(c.proxied, sent, last, lastCount)
	if !slices.Equal(actual, expected) {
		c.Fatalf("got\n%.300q, expected\n%.300q after:\n%s", actual, expected, strings.Join(c.history, "\n"))
	}
	if !reflect.DeepEqual(c.proxied.ParameterStatuses, c.direct.ParameterStatuses) {
		for name, expected := range c.direct.ParameterStatuses {
			if actual := c.proxied.ParameterStatuses[name]; actual != expected && name != "search_path" {
				c.Fatalf("the reported %s is %q, expected %q after:\n%s", name, actual, expected, strings.Join(c.history, "\n"))
			}
		}
	}
	if actual[len(actual)-1] == "ReadyForQuery I" && c.other != nil {
		c.exec(c.other, "SET DateStyle = 'German'; SET app.other = 'other'")
		c.requireNoError(c.other.PgConn().ExecParams(c.ctx, "SELECT 'other'", nil, nil, nil, nil).Read().Err)
	}
	return actual
}

// compare sends messages that end with one Sync or Query.
func (c *comparison) compare(parts ...messages) []string {
	c.Helper()
	return c.compareUntil("ReadyForQuery", 1, parts...)
}

func (c *comparison) compareQueries(statements ...string) {
	c.Helper()
	for _, sql := range statements {
		c.compare(newQuery(sql))
	}
}

func (c *comparison) requireReply(replies []string, expected string) {
	c.Helper()
	if !slices.Contains(replies, expected) {
		c.Fatalf("the replies %q lack %q", replies, expected)
	}
}

func TestFlushIsAnsweredWithoutSync(t *testing.T) {
	c := newComparison(t)
	for _, name := range []string{"", "named"} {
		c.compareUntil("RowDescription", 1, newParse(name, "SELECT $1::int"), newDescribe(name), flushMessage)
		c.requireReply(c.compare(newCall(name, "7"), syncMessage), "DataRow [7]")
	}
}

func TestErrorSkipsPipelineUntilSync(t *testing.T) {
	c := newComparison(t)
	c.compare(newParse("kept", "SELECT 1"), syncMessage)
	c.compareUntil("ReadyForQuery", 2, newUnnamed("INSERT INTO items VALUES (1)"), newUnnamed("SELECT 1 / 0"),
		newParse("skipped", "SELECT 2"), newClose("kept"), newQuery("SELECT 3"), newUnnamed("SET app.x = 1"), syncMessage,
		newUnnamed("SELECT count(*) FROM items"), syncMessage)
	c.requireReply(c.compare(newCall("skipped"), syncMessage), "ErrorResponse 26000")
	c.requireReply(c.compare(newCall("kept"), syncMessage), "DataRow [1]")
}

func TestErrorIsSentWithoutFlushOrSync(t *testing.T) {
	c := newComparison(t)
	c.compareUntil("ErrorResponse", 1, newParse("broken", "SELEC"))
	c.compare(newCall("broken"), syncMessage)
	c.compare(newParse("broken", "SELECT 1"), syncMessage)
	c.compareUntil("ErrorResponse", 1, newParse("broken", "SELECT 2"))
	c.compare(syncMessage)
}

func TestFinalDescribeOfPipelineReleasesConnection(t *testing.T) {
	c := newComparison(t)
	c.compare(newUnnamed("SELECT 1"), newParse("last", "SELECT 2"), newDescribe("last"), syncMessage)
	c.waitForBusyCount(0)
}

func TestPreparedBeginInOneBatchWithQuery(t *testing.T) {
	c := newComparison(t)
	c.compare(newParse("begin", "BEGIN ISOLATION LEVEL SERIALIZABLE"), newParse("rollback", "ROLLBACK"), syncMessage)
	for range 2 {
		c.requireReply(c.compare(newCall("begin"), newUnnamed("INSERT INTO items VALUES (1)"), syncMessage), "ReadyForQuery T")
		c.compareQueries("SHOW transaction_isolation", "SELECT 1 / 0")
		c.compare(newCall("rollback"), syncMessage)
	}
}

func TestEveryCommandOfOneQueryCounts(t *testing.T) {
	c := newComparison(t)
	c.compareQueries("SELECT 1; SET app.x = 'second'; ; SELECT ';'", "SHOW app.x", "SELECT 1; BEGIN; INSERT INTO items VALUES (1)",
		"ROLLBACK; SET app.x = 'third'; SELECT 1 / 0", "SHOW app.x", "", "VACUUM items", "TABLE items")
}

func TestSuspendedPortalResumes(t *testing.T) {
	c := newComparison(t)
	fetch := messages{&pgproto3.Execute{Portal: "rows", MaxRows: 2}}
	c.compare(newParse("series", "SELECT generate_series(1, 5)"), syncMessage)
	c.compareQueries("BEGIN")
	c.compare(messages{&pgproto3.Bind{DestinationPortal: "rows", PreparedStatement: "series"}}, fetch, syncMessage)
	c.compare(newParse("same text", "SELECT generate_series(1, 5)"), newCall("same text"), syncMessage)
	c.requireReply(c.compare(fetch, syncMessage), "DataRow [4]")
	c.compare(fetch, syncMessage)
	c.compareQueries("COMMIT")
	c.requireReply(c.compare(fetch, syncMessage), "ErrorResponse 34000")
}

func TestUnnamedStatementOutlastsTransaction(t *testing.T) {
	c := newComparison(t)
	c.requireReply(c.compare(newCall(""), syncMessage), "ErrorResponse 26000")
	c.compare(newParse("", "SELECT $1::int + 1"), newDescribe(""), syncMessage)
	c.requireReply(c.compare(newCall("", "1"), syncMessage), "DataRow [2]")
	c.compareQueries("SELECT 1")
	c.requireReply(c.compare(newCall("", "1"), syncMessage), "ErrorResponse 26000")
}

func TestSQLNamesStatementsOfTheProtocol(t *testing.T) {
	c := newComparison(t)
	prepare := func() {
		c.compare(newParse("a1", "SELECT $1::int"), newParse("B 2", "SELECT 2"), syncMessage)
	}
	prepare()
	c.compareQueries("EXECUTE a1(5)", "DEALLOCATE a1", "DEALLOCATE a1", `SELECT 1; deallocate prepare "B 2"`)
	c.requireReply(c.compare(newCall("a1", "1"), syncMessage), "ErrorResponse 26000")
	for _, removal := range []string{"DEALLOCATE ALL", "DISCARD ALL", "DEALLOCATE A1"} {
		c.compareQueries("DEALLOCATE ALL")
		prepare()
		c.compare(newUnnamed(removal), newParse("a1", "SELECT 'again'"), newCall("a1"), syncMessage)
		c.compare(newCall("B 2"), syncMessage)
	}
}

func TestStatementAfterDDL(t *testing.T) {
	for name, poolSize := range map[string]int{"one connection": 1, "several": 3} {
		t.Run(name, func(t *testing.T) {
			c := newComparison(t, withPoolSize(poolSize))
			c.compare(newParse("old", "SELECT * FROM items WHERE id = $1"), newCall("old", "1"), syncMessage)
			c.compareQueries("INSERT INTO items VALUES (1)", "ALTER TABLE items ALTER id TYPE bigint")
			c.requireReply(c.compare(newCall("old", "1"), syncMessage), "ErrorResponse 0A000")
			c.compare(newParse("new", "SELECT * FROM items WHERE id = $1"), syncMessage)
			for range 2 {
				c.requireReply(c.compare(newCall("new", "1"), syncMessage), "DataRow [1]")
				c.requireReply(c.compare(newCall("old", "1"), syncMessage), "ErrorResponse 0A000")
			}
		})
	}
}

func TestStatementKeepsItsParameterTypes(t *testing.T) {
	c := newComparison(t)
	c.compare(newParse("old", "INSERT INTO items VALUES ($1)"), syncMessage)
	c.compareQueries("ALTER TABLE items ALTER id TYPE bigint")
	c.compare(newParse("new", "INSERT INTO items VALUES ($1)"), syncMessage)
	c.compare(newDescribe("old"), newDescribe("new"), syncMessage)
}

func TestCopy(t *testing.T) {
	c := newComparison(t)
	start := newUnnamed("COPY items FROM STDIN")
	c.compareUntil("CopyInResponse", 1, start, syncMessage)
	c.requireReply(c.compare(newCopyData("1\n"), syncMessage, flushMessage, newCopyData("2\n"), copyDone, syncMessage),
		"CommandComplete COPY 2")
	// Data and a CopyDone still arrive after an error.
	c.compareUntil("CopyInResponse", 1, start, syncMessage)
	c.compareUntil("ErrorResponse", 1, newCopyData("x\n"))
	c.compare(newCopyData("3\n"), copyDone, syncMessage)
	c.compare(newQuery("COPY items FROM STDIN"), newCopyData("1\n"), newCopyData(strings.Repeat("4\n", 200_000)), copyDone)
	c.compare(newQuery("COPY items FROM STDIN"), messages{&pgproto3.CopyFail{Message: "stop"}})
	c.compare(newQuery("COPY items FROM STDIN; COPY items FROM STDIN"), newCopyData("5\n"), copyDone, newCopyData("6\n"), copyDone)
	c.compare(newUnnamed("COPY absent FROM STDIN"), syncMessage)
	c.compare(newCopyData("7\n"), copyDone, newQuery("COPY items TO STDOUT"))
	c.waitForBusyCount(0)
}

func TestLongMessagesAreStreamed(t *testing.T) {
	c := newComparison(t)
	long := strings.Repeat("0123456789", 300_000)
	c.compare(newParse("echo", "SELECT $1::text"), newCall("echo", long), newCall("echo", "short"), syncMessage)
	c.compareQueries("SELECT '"+long+"'", "SELECT '"+long+"'::int", "SELECT 1")
	c.compare(newCall("absent", long), newCall("echo", long), syncMessage)
}

func TestLongPipelineDoesNotDeadlock(t *testing.T) {
	c := newComparison(t)
	call := newCall("echo", strings.Repeat("x", 1000))
	c.compare(newParse("echo", "SELECT $1::text"), slices.Repeat(call, maxRequestCount/2), syncMessage)
}

func TestRandomMessagesGetTheServersReplies(t *testing.T) {
	statements := []string{
		"SELECT 1", "SELECT 1 / (count(*) % 2) FROM items", "SELEC", "", "BEGIN", "COMMIT", "ROLLBACK", "ROLLBACK",
		"SAVEPOINT p", "ROLLBACK TO p", "INSERT INTO items SELECT count(*) FROM items", "SELECT count(*) FROM items",
		"SET app.x = 'a'", "SET LOCAL app.x = 'b'", "SELECT set_config('app.x', 'c', false)", "RESET app.x", "RESET ALL",
		"SELECT concat(current_setting('app.x', true), current_setting('app.other', true))", "SHOW DateStyle",
		"SET DateStyle = 'SQL'", "SET TimeZone = 'Asia/Tokyo'", "SET application_name = 'renamed'",
		"DEALLOCATE a", "DEALLOCATE ALL", "SELECT generate_series(1, 3)",
	}
	names := []string{"", "a", "b"}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, random := newComparison(t), rand.New(rand.NewPCG(seed, 0))
			hasFailedTransaction := false
			for range 400 {
				var sent messages
				readyCount := 1 + random.IntN(4)/3
				for index := range readyCount {
					sent = append(sent, generateBatch(random, statements, names, index == 0 && !hasFailedTransaction)...)
				}
				replies := c.compareUntil("ReadyForQuery", readyCount, sent)
				hasFailedTransaction = replies[len(replies)-1] == "ReadyForQuery E"
			}
		})
	}
}

// generateBatch needs canDescribe, because the proxy cannot prepare a statement again in a failed transaction. The server
// still describes one without a result there.
func generateBatch(random *rand.Rand, statements, names []string, canDescribe bool) (batch messages) {
	if random.IntN(3) == 0 {
		return newQuery(statements[random.IntN(len(statements))])
	}
	for range random.IntN(4) {
		sql, name := statements[random.IntN(len(statements))], names[random.IntN(len(names))]
		choices := []messages{
			newParse(name, sql), newCall(name), newCall(name), newUnnamed(sql), newClose(name), flushMessage,
			slices.Concat(newClose(name), newParse(name, sql), newCall(name)),
		}
		if canDescribe {
			choices = append(choices, newDescribe(name))
		}
		batch = append(batch, choices[random.IntN(len(choices))]...)
	}
	return append(batch, syncMessage...)
}
