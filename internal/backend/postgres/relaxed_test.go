package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// runCutover repeats a cutover until it succeeds. On a busy machine it can be refused for lag.
func (s *split) runCutover(request handoff.Request) {
	s.Helper()
	request.ToShards = true
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, request)
		if err != nil && strings.Contains(err.Error(), "; fix: ") {
			s.Fatal(err)
		}
		return err
	})
}

// waitForRefusal expects the real handoff, and then a dry run, to be refused for all of reasons at once,
// and returns the message. On a busy machine they can first be refused for lag.
func (s *split) waitForRefusal(request handoff.Request, reasons ...string) (message string) {
	s.Helper()
	ownershipQuery := "SELECT array_agg(epoch ORDER BY shard) FROM " + s.getMetadata() + ".route"
	epochs := s.queryText(s.source, ownershipQuery)
	for _, request.DryRun = range []bool{false, true} {
		s.waitUntil(func() error {
			_, err := handoff.Run(s.ctx, s.topology, request)
			if err == nil {
				s.Fatalf("handoff %+v is allowed, expected a refusal with %q", request, reasons)
			}
			for _, reason := range reasons {
				if message = err.Error(); !strings.Contains(message, reason) || !failure.Is(err, failure.Refused) {
					return err
				}
			}
			return nil
		})
	}
	s.assertQuery(s.source, ownershipQuery, epochs)
	return message
}

// waitForCutoverRefusal is waitForRefusal for reasons that RelaxConstraints does not override.
func (s *split) waitForCutoverRefusal(reasons ...string) {
	s.Helper()
	s.waitForRefusal(handoff.Request{ToShards: true, RelaxConstraints: true}, reasons...)
}

const constrainedSetup = `
CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(0, 9);
CREATE TABLE orders (
  id bigserial CONSTRAINT generated_id PRIMARY KEY,
    token uuid DEFAULT gen_random_uuid() CONSTRAINT generated_token UNIQUE,
  account_id int NOT NULL CONSTRAINT outbound REFERENCES accounts, code int, period int4range,
  replaced_id bigint CONSTRAINT recursive REFERENCES orders, CONSTRAINT local_code UNIQUE (account_id, code),
  CONSTRAINT covering UNIQUE (code) INCLUDE (account_id) DEFERRABLE,
    CONSTRAINT disjoint EXCLUDE USING gist (period WITH &&));
INSERT INTO orders (account_id) SELECT id FROM accounts;
CREATE TABLE items (order_id bigint CONSTRAINT inbound REFERENCES orders ON DELETE CASCADE);
INSERT INTO items SELECT id FROM orders`

const foreignKeysQuery = `SELECT string_agg(conname || ' ' || convalidated, ', ' ORDER BY conname)
	FROM pg_constraint WHERE contype = 'f' AND connamespace = 'public'::regnamespace`

func TestCutoverListsEveryConstraintThatCannotHoldAcrossShards(t *testing.T) {
	s := newSplit(t, "orders", "account_id", constrainedSetup).start()
	message := s.waitForRefusal(handoff.Request{ToShards: true},
		"--relax-constraints", `"inbound"`, `"outbound"`, `"recursive"`, `"covering"`, `"disjoint"`)
	if strings.Contains(message, "generated_") || strings.Contains(message, "local_code") {
		t.Fatalf("the refusal lists a constraint that holds: %s", message)
	}
	s.runCutover(handoff.Request{RelaxConstraints: true, DryRun: true})
	s.assertQuery(s.source, foreignKeysQuery, "inbound true, outbound true, recursive true")

	s.runCutover(handoff.Request{RelaxConstraints: true, Shards: []int{0}})
	s.runCutover(handoff.Request{}) // The consent is durable, but does not cover a later constraint.
	s.handOff(false)
	s.exec(
		s.source,
		"ALTER TABLE items ADD CONSTRAINT inbound FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE",
	)
	s.waitForRefusal(handoff.Request{ToShards: true}, `"inbound"`)
}

func TestRelaxedForeignKeysLeaveNoOrphanUnderAValidConstraint(t *testing.T) {
	s := newSplit(t, "orders", "account_id", constrainedSetup).start()
	s.runCutover(handoff.Request{RelaxConstraints: true})
	s.exec(s.shards[0], "DELETE FROM orders")
	s.assertConverged()
	s.assertQuery(s.source, foreignKeysQuery, "")
	problems, err := s.total.Check(s.ctx)
	const definition = `ADD CONSTRAINT "inbound" FOREIGN KEY (order_id) REFERENCES public.orders(id) ON DELETE CASCADE`
	if requireNoError(t, err); !strings.Contains(fmt.Sprint(problems), definition) {
		t.Fatalf("the problems are %v, expected one with %q", problems, definition)
	}
	s.handOff(false)
	s.abort()
	s.assertQuery(s.source, foreignKeysQuery, "inbound false, outbound true, recursive true")
}

// A child table on the shards would start empty, and a rollback would leave its new rows there.
func TestChildTableOnTheShardsDoesNotReplaceAForeignKey(t *testing.T) {
	const createChild = "CREATE TABLE events (shipment_id bigint CONSTRAINT parent REFERENCES shipments ON DELETE CASCADE)"
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+"; "+createChild).start()
	for _, shard := range s.shards {
		s.exec(shard, createChild)
	}
	s.waitForRefusal(handoff.Request{ToShards: true}, `constraint "parent" on public.events`)
	problems, err := s.total.Check(s.ctx)
	if requireNoError(t, err); len(problems) != 1 || !strings.Contains(problems[0].Fix, "--relax-constraints") {
		t.Fatalf("the problems are %v, expected only the advice to relax the foreign key", problems)
	}
}

func TestCutoverNeedsConsentToUniquenessPerShard(t *testing.T) {
	s := newSplit(
		t,
		"stops",
		"id",
		"CREATE TABLE stops (id int PRIMARY KEY, rank int CONSTRAINT one_rank UNIQUE DEFERRABLE)",
	)
	s.start().waitForRefusal(handoff.Request{ToShards: true}, `"one_rank"`)
}

// abort ends a split whose total table owns every shard.
func (s *split) abort() {
	s.stopStreams()
	s.abortStores(s.stores...)
}

func TestForeignKeyAddedAfterTheCutoverIsNotLeftValid(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	s.exec(s.source, `CREATE TABLE events (shipment_id bigint CONSTRAINT parent REFERENCES shipments ON DELETE CASCADE);
		INSERT INTO events SELECT shipment_id FROM shipments`)
	s.exec(s.shards[0], "DELETE FROM shipments")
	s.handOff(false)
	s.assertQuery(s.source, foreignKeysQuery, "parent false")
}

func TestShardWithAnUnvalidatedCheckCanBeRefilled(t *testing.T) {
	s := newSplit(
		t,
		"shipments",
		"account_id",
		shipmentsSetup+"; ALTER TABLE shipments ADD CHECK (shipment_id > 100) NOT VALID",
	)
	s.start().handOff(true)
	s.handOff(false)
	requireNoError(t, s.stores[1].Reset(s.ctx, &change.Reset{Discard: true}))
	s.assertConverged()
	s.handOff(true)
	s.assertSQLState(s.shards[0], fmt.Sprintf("INSERT INTO shipments VALUES (0, %d)", findShardKey(0, 0)), "23514")
}
