package postgres_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestEveryKindOfStatementReachesTheShards(t *testing.T) {
	s := newShipmentsSplit(t).start()
	_, err := s.source.CopyFrom(s.ctx, pgx.Identifier{"shipments"}, []string{"shipment_id", "account_id"},
		pgx.CopyFromSlice(3000, func(i int) ([]any, error) { return []any{1000 + i, i}, nil }))
	requireNoError(t, err)
	for _, statements := range []string{
		"INSERT INTO shipments SELECT n, n FROM generate_series(190, 210) n ON CONFLICT (shipment_id) DO UPDATE SET account_id = excluded.account_id",
		"INSERT INTO shipments SELECT n, n FROM generate_series(200, 220) n ON CONFLICT DO NOTHING",
		"MERGE INTO shipments USING generate_series(215, 225) n ON shipment_id = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, n)",
		"WITH moved AS (DELETE FROM shipments WHERE shipment_id < 9 RETURNING *) INSERT INTO shipments SELECT -shipment_id, account_id FROM moved",
		"BEGIN; UPDATE shipments SET note = 'kept'; SAVEPOINT a; DELETE FROM shipments; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO a; COMMIT",
		"BEGIN; SAVEPOINT a; TRUNCATE shipments; ROLLBACK TO a; INSERT INTO shipments VALUES (500, 1); DELETE FROM shipments WHERE shipment_id = 500; COMMIT",
		"BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL session_replication_role = replica; SET LOCAL search_path = ''; UPDATE public.shipments SET note = 'replica' WHERE account_id < 5; COMMIT",
		"UPDATE shipments SET note = repeat(md5(note), 200000) WHERE shipment_id = 20; UPDATE shipments SET account_id = account_id + 1 WHERE shipment_id = 20",
		"VACUUM FULL shipments",
		"BEGIN; DELETE FROM shipments WHERE shipment_id = 21; PREPARE TRANSACTION '{id}'", "ROLLBACK PREPARED '{id}'",
		"BEGIN; DELETE FROM shipments WHERE shipment_id = 22; PREPARE TRANSACTION '{id}'", "COMMIT PREPARED '{id}'",
	} {
		s.exec(s.source, strings.ReplaceAll(statements, "{id}", s.source.Config().ConnConfig.Database))
	}
	s.assertConverged()
	s.handOff(true)
	s.assertSQLState(s.source, "SET LOCAL session_replication_role = replica; DELETE FROM shipments", pgroute.CodeWrongSide)
	_, err = s.source.CopyFrom(s.ctx, pgx.Identifier{"shipments"}, []string{"shipment_id", "account_id"}, pgx.CopyFromRows([][]any{{9000, 1}}))
	if err == nil || !strings.Contains(err.Error(), pgroute.CodeWrongSide) {
		t.Fatalf("COPY returned error %v after cutover, expected SQLSTATE %s", err, pgroute.CodeWrongSide)
	}
}

// Tables with periods of validity have such keys.
func TestInfiniteTimeInKey(t *testing.T) {
	const addRows = `INSERT INTO rates SELECT %d + n, bound::date, bound::timestamp, bound::timestamptz, repeat('x', 1500) FROM generate_series(1, 100) n,
		unnest(ARRAY['-infinity', '0044-03-15 BC', '2024-01-01', '10000-01-01', 'infinity']) bound`
	s := newSplit(t, "rates", "account_id", `CREATE TABLE rates (account_id int, day date, local timestamp, moment timestamptz, note text,
		PRIMARY KEY (day, local, moment, account_id)); `+fmt.Sprintf(addRows, 0)).start()
	s.exec(s.source, fmt.Sprintf(addRows, 100)+"; UPDATE rates SET note = note || 'y'; DELETE FROM rates WHERE account_id % 3 = 0")
	s.assertConverged()
	ranges, err := s.total.SplitRanges(s.ctx, 128<<10)
	requireNoError(t, err)
	rowCount := 0
	for _, keyRange := range ranges {
		_, err := s.total.Scan(s.ctx, &change.Scan{Range: keyRange}, func(rows []change.Row) error {
			rowCount += len(rows)
			return nil
		})
		requireNoError(t, err)
	}
	s.assertQuery(s.source, "SELECT count(*) FROM rates", fmt.Sprint(rowCount))
	s.assertStreamedVersionsAreFound()
}

// The write would be acknowledged, and its key not found.
func TestRowAPIRefusesKeyThatTheTableChanges(t *testing.T) {
	t.Parallel()
	for name, setup := range map[string]string{
		"length":    "CREATE TABLE parcels (code varchar(2), moment timestamptz, PRIMARY KEY (code, moment))",
		"precision": "CREATE TABLE parcels (code text, moment timestamptz(0), PRIMARY KEY (code, moment))",
		"trigger": `CREATE TABLE parcels (code text, moment timestamptz, PRIMARY KEY (code, moment));
			CREATE FUNCTION trim_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := trim(NEW.code); RETURN NEW; END';
			CREATE TRIGGER trim_code BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION trim_code()`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "code", setup).start()
			put := func(code string, moment time.Time) error {
				key, value := s.encodeRow(map[string]any{"code": code, "moment": moment})
				_, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
				return err
			}
			if err := put("ab ", time.UnixMilli(1500)); !failure.Is(err, failure.Invalid) {
				t.Fatalf("the write returned error %v, expected Invalid", err)
			}
			requireNoError(t, put("ab", time.Unix(1, 0)))
			s.assertQuery(s.source, "SELECT count(*) FROM parcels", "1")
			s.assertConverged()
		})
	}
}

// startPooler returns the address of a proxy that drops a session's settings, as PgBouncer's ignore_startup_parameters does.
func startPooler(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(client net.Conn) {
		defer client.Close()
		message, _ := pgproto3.NewBackend(client, client).ReceiveStartupMessage()
		startup, isStartup := message.(*pgproto3.StartupMessage)
		if !isStartup {
			return
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		startup.Parameters = map[string]string{"user": startup.Parameters["user"], "database": startup.Parameters["database"]}
		encoded, _ := startup.Encode(nil)
		go func() {
			_, _ = io.Copy(server, io.MultiReader(bytes.NewReader(encoded), client))
			_ = server.Close()
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return listener.Addr().String()
}

func TestPoolerIsRefused(t *testing.T) {
	s := newShipmentsSplit(t)
	address := fmt.Sprint("127.0.0.1:", s.source.Config().ConnConfig.Port)
	s.sourceURL = strings.Replace(s.sourceURL, address, startPooler(t, address), 1)
	if err := s.replaceStores().total.Prepare(s.ctx, nil); !failure.Is(err, failure.Halted) || !strings.Contains(err.Error(), "pooler") {
		t.Fatalf("Prepare returned error %v, expected Halted with the cause", err)
	}
}
