package proxy

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random sessions")
	seedCount = flag.Uint64("seeds", 20, "the number of seeds of the random sessions")
)

const (
	clientCount, exchangeCount = 6, 60
	sharedObjects              = `CREATE ROLE member; CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO member;
		CREATE TABLE labels AS SELECT 'public' AS label; CREATE TABLE other.labels AS SELECT 'other' AS label;
		GRANT SELECT ON labels TO member;
		CREATE FUNCTION enter_tenant(tenant text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN PERFORM set_config('app.tenant', tenant, false); END $$`
)

// No client's statements depend on another's, so each gets the same replies in any schedule.
func TestConcurrentRandomSessionsGetTheServersReplies(t *testing.T) {
	runInEachMode(t, compareRandomSessions)
}

func compareRandomSessions(t *testing.T, urls sourceURLs) {
	runSQL(t, urls.direct, sharedObjects)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		sessions := make([][]exchange, clientCount)
		for index := range sessions {
			sessions[index] = sessionGenerator{rand.New(rand.NewPCG(seed, uint64(index))), index}.generateSession(exchangeCount)
		}
		expected, actual := runSessions(t, urls, urls.direct, sessions), runSessions(t, urls, urls.proxy, sessions)
		for index, session := range sessions {
			if difference := describeDifference(session, expected[index], actual[index]); difference != "" {
				t.Errorf("seed %d, client %d:\n%s", seed, index, difference)
			}
		}
	}
}

func runSQL(t *testing.T, address, sql string) {
	connection := must(pgconn.Connect(t.Context(), address))
	defer func() { _ = connection.Close(context.Background()) }()
	must(connection.Exec(t.Context(), sql).ReadAll())
}

// runSessions returns the replies to each exchange of each session.
func runSessions(t *testing.T, urls sourceURLs, address string, sessions [][]exchange) [][]string {
	var tables strings.Builder
	for index := range sessions {
		fmt.Fprintf(&tables, `DROP TABLE IF EXISTS items_%[1]d;
			CREATE TABLE items_%[1]d (id int PRIMARY KEY, amount int DEFAULT 0);`, index)
	}
	runSQL(t, urls.direct, tables.String())
	replies := make([][]string, len(sessions))
	var clients errgroup.Group
	for index, session := range sessions {
		connection := must(must(pgconn.Connect(t.Context(), address)).Hijack())
		clients.Go(func() error {
			replies[index] = runSession(connection, session)
			return connection.Conn.Close()
		})
	}
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
	return replies
}

// runSession ends the replies with the error of a connection that fails.
func runSession(connection *pgconn.HijackedConn, session []exchange) (replies []string) {
	if err := connection.Conn.SetDeadline(time.Now().Add(5 * time.Minute)); err != nil {
		return []string{err.Error()}
	}
	for _, next := range session {
		var reply strings.Builder
		if err := runExchange(connection, next, &reply); err != nil {
			return append(replies, reply.String()+err.Error())
		}
		replies = append(replies, reply.String())
	}
	return replies
}

func runExchange(connection *pgconn.HijackedConn, next exchange, reply *strings.Builder) error {
	for _, message := range next.sent {
		connection.Frontend.Send(message)
	}
	if err := connection.Frontend.Flush(); err != nil {
		return err
	}
	for readyCount := 0; readyCount < next.readyCount; {
		message, err := connection.Frontend.Receive()
		if err != nil {
			return err
		}
		if _, isReady := message.(*pgproto3.ReadyForQuery); isReady {
			readyCount++
		}
		reply.WriteString(describeReply(message, connection.ParameterStatuses))
	}
	return nil
}

// describeReply omits process IDs, the OIDs of tables and the order of ParameterStatus, which differ between any runs.
func describeReply(message pgproto3.BackendMessage, parameters map[string]string) string {
	switch message := message.(type) {
	case *pgproto3.ParameterStatus:
		parameters[message.Name] = message.Value
		return ""
	case *pgproto3.ReadyForQuery:
		return fmt.Sprintf("ReadyForQuery %c %v\n", message.TxStatus, parameters)
	case *pgproto3.ErrorResponse:
		return fmt.Sprintf("%s %s %s\n", message.Severity, message.Code, message.Message)
	case *pgproto3.NoticeResponse:
		return fmt.Sprintf("%s %s %s\n", message.Severity, message.Code, message.Message)
	case *pgproto3.NotificationResponse:
		message.PID = 0
	case *pgproto3.RowDescription:
		for index := range message.Fields {
			message.Fields[index].TableOID = 0
		}
	}
	return describeMessage(message) + "\n"
}

func describeMessage(message pgproto3.Message) string {
	return fmt.Sprintf("%T %q", message, must(message.Encode(nil))[5:])
}

// describeDifference lists a session's messages up to the first reply that differs. It returns "" if none does.
func describeDifference(session []exchange, expected, actual []string) string {
	if len(expected) == len(session) && slices.Equal(expected, actual) {
		return ""
	}
	var description strings.Builder
	for index := range expected {
		for _, message := range session[index].sent {
			fmt.Fprintf(&description, "%d: %s\n", index, describeMessage(message))
		}
		if expected[index] != actual[index] || index == len(expected)-1 {
			fmt.Fprintf(&description, "the server sent:\n%.4000s\nthe proxy sent:\n%.4000s", expected[index], actual[index])
			break
		}
	}
	return description.String()
}
