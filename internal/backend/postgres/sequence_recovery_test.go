package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const sequencesSetup = `CREATE SEQUENCE codes AS integer;
	CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int NOT NULL,
		code text DEFAULT 'C' || nextval('codes'), number smallserial)`

// insertOrders adds more rows to shard 0 than the random skip of a smallserial covers.
func (s *split) insertOrders(pool *pgxpool.Pool) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := pool.Exec(s.ctx, "INSERT INTO orders (account_id) SELECT $1 FROM generate_series(1, 200)", findShardKey(0, 0))
		if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError != nil && serverError.Code == "23505" {
			s.Fatal(err)
		}
		return err
	})
}

const distinctValuesQuery = "SELECT (count(*), count(DISTINCT id), count(DISTINCT code), count(DISTINCT number)) FROM orders"

func TestServerThatLosesAHandoffIssuesNoSequenceValueTwice(t *testing.T) {
	t.Parallel()
	for _, restoresShards := range []bool{false, true} {
		t.Run(fmt.Sprint("restoresShards=", restoresShards), func(t *testing.T) {
			t.Parallel()
			s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
			s.split = newSource(t, s.sourceServer, sequencesSetup).openStores(s.shardServer, "orders", "account_id")
			server, pool := s.shardServer, s.shards[0]
			if s.start(); !restoresShards {
				server, pool = s.sourceServer, s.source
				s.handOff(true)
			}
			s.createStandby(server)
			s.handOff(restoresShards)
			s.insertOrders(pool)
			s.split.assertConverged()
			s.failOver(server)
			s.waitForSQLState(pool, "SELECT 1", "")
			s.split.assertConverged()
			s.handOff(restoresShards)
			s.insertOrders(pool)
			s.assertQuery(pool, distinctValuesQuery, "(400,400,400,400)")
		})
	}
}

func TestSecondSplitIssuesNoValueOfADeletedRow(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL);
		COMMENT ON SEQUENCE orders_id_seq IS 'Order ids'`)
	for splitIndex := range 2 {
		s.start().handOff(true)
		s.exec(s.shards[0], "INSERT INTO orders (account_id) VALUES ($1)", findShardKey(0, 0))
		s.assertQuery(s.shards[0], "SELECT id FROM orders", fmt.Sprint(1<<30+splitIndex))
		s.exec(s.shards[0], "DELETE FROM orders")
		s.handOff(false)
		s.abort()
	}
	s.assertQuery(s.source, "SELECT obj_description('orders_id_seq'::regclass)",
		"Order ids\nIssued by tablesplit's shards: {[1073741824,1073741826)}")
}

func TestJoinDoesNotHideALostHandoffFromTheConfirmation(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	state, err := s.stores[1].PollState(s.ctx)
	requireNoError(t, err)
	cursor := state.FindCursor(change.TotalLog).Position
	// The lock keeps the shard from reading the source's history.
	s.begin(s.source, "LOCK "+s.getMetadata()+".ownership")
	s.exec(s.shards[0], "UPDATE "+s.getMetadata()+".ownership SET confirmed_incarnation = ''")
	join := &change.Join{Log: change.TotalLog, ReaderTerm: s.term, Previous: cursor, Position: cursor + 2,
		Owners: []change.Ownership{{Epoch: 3}}}
	if _, err := s.stores[1].Join(s.ctx, join); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the join returned error %v, expected Unavailable", err)
	}
}

func TestBatchDoesNotHideALostHandoffFromTheConfirmation(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	state, err := s.stores[1].PollState(s.ctx)
	requireNoError(t, err)
	cursor := state.FindCursor(change.TotalLog).Position
	// The lock keeps the shard from reading the source's history.
	s.begin(s.source, "LOCK "+s.getMetadata()+".ownership")
	s.exec(s.shards[0], "UPDATE "+s.getMetadata()+".ownership SET confirmed_incarnation = ''")
	page := change.Page{After: cursor, Through: cursor}
	for _, kind := range []change.RecordKind{change.RecordFence, change.RecordRelease} {
		page.Through++
		version := change.Version{Epoch: change.InitialEpoch, Position: page.Through}
		page.Records = append(page.Records,
			change.Record{Kind: kind, Position: page.Through, Origin: change.TotalLog, Version: version})
	}
	_, err = s.stores[1].Apply(s.ctx, &change.Batch{Log: change.TotalLog, ReaderTerm: s.term, Page: page})
	if !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the batch returned error %v, expected Unavailable", err)
	}
	s.assertQuery(s.shards[0], "SELECT epoch FROM "+s.getMetadata()+".ownership", "1")
}
