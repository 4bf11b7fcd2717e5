package damage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const probeTimeout = 5 * time.Second

// probe reads everything from the replicas of one node. Its methods fail the test for a wrong answer,
// and return an error if there is none.
type probe struct {
	*session
	node    string
	router  *routing.Router
	replica *client.Client
}

func (s *session) newProbe(routes routing.Routes, node string) *probe {
	// No refresh replaces routes of the highest revision.
	groups := routes.Groups
	routes.Groups, routes.Revision = map[uint32][]routing.Replica{}, 1<<64-1
	for group := range groups {
		routes.Groups[group] = []routing.Replica{{Name: node, Address: must(s.cluster.Config.FindNode(node)).Address}}
	}
	pool := rpc.NewPool(rpc.PoolOptions{Caller: "probe", Token: must(s.cluster.Config.ReadNodeToken())})
	s.Cleanup(pool.Close)
	router := routing.NewRouter(pool, routes)
	return &probe{session: s, node: node, router: router, replica: must(client.NewWithRouter(router, probeTimeout))}
}

// requireAllAnswers repeats the reads until the node, which must not exit, has answered all of them.
func (p *probe) requireAllAnswers() {
	waitUntil(p.T, p.node+" answers every read", func() bool {
		if !p.cluster.IsRunning(p.node) {
			p.Fatalf("%s has exited", p.node)
		}
		err := p.checkSearches()
		for _, from := range []client.Copy{client.Search, client.Shards, client.Total} {
			if err == nil {
				err = p.checkExport(from)
			}
			if err == nil {
				err = p.checkGets(from)
			}
		}
		return err == nil && p.checkChangeLogs() == nil
	})
}

func (p *probe) requireRow(from client.Copy, id int64, actual client.Row) {
	expected := maps.Clone(p.expected.rows[id])
	if from == client.Search {
		delete(expected, "details")
	}
	maps.DeleteFunc(actual, func(_ string, value any) bool { return value == nil })
	if !maps.Equal(actual, expected) {
		p.Fatalf("%s returns row %d of %s as %v, expected %v", p.node, id, from, actual, expected)
	}
}

func (p *probe) checkGets(from client.Copy) error {
	for id := range p.expected.rows {
		record, err := p.replica.Get(p.ctx, newKey(id), client.From(from))
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		p.requireRow(from, id, record.Row)
	}
	return nil
}

func (p *probe) countRows(matches func(client.Row) bool) (count int64) {
	for _, row := range p.expected.rows {
		if row != nil && matches(row) {
			count++
		}
	}
	return count
}

func (p *probe) checkExport(from client.Copy) error {
	options := client.ExportOptions{From: from, Replica: p.node}
	result, err := p.replica.Export(p.ctx, options, func(page []client.EncodedRow) error {
		for _, encoded := range page {
			row := must(p.replica.DecodeRow(encoded))
			p.requireRow(from, row["shipment_id"].(int64), row)
		}
		return nil
	})
	if expected := p.countRows(func(client.Row) bool { return true }); err == nil && result.RowCount != expected {
		p.Fatalf("%s exports %d rows of %s, expected %d", p.node, result.RowCount, from, expected)
	}
	return err
}

func (p *probe) checkSearches() error {
	for number := range statusCount {
		status := fmt.Sprint("status", number)
		result, err := p.replica.Search(p.ctx, client.Query{Filter: map[string]any{"status": status}, Limit: 100})
		if err != nil {
			return err
		}
		expected := p.countRows(func(row client.Row) bool { return row["status"] == status })
		if result.Total != expected || int64(len(result.Hits)) != expected {
			p.Fatalf("%s finds %d rows with %s, expected %d", p.node, result.Total, status, expected)
		}
		for _, hit := range result.Hits {
			p.requireRow(client.Search, hit.Row["shipment_id"].(int64), hit.Row)
		}
	}
	return nil
}

// checkChangeLogs compares each key's last record with its row. A replica may report that its log was truncated.
func (p *probe) checkChangeLogs() error {
	errAtHead := errors.New("at the head")
	for _, log := range []change.LogID{change.TotalLog, 0} {
		ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
		defer cancel()
		// A new router has not learned the leader, so the tail starts on the probed node.
		store := rowstore.NewRemote(routing.NewRouter(p.router.Pool(), *p.router.Routes()), log, p.replica.Schema())
		state, err := store.GetState(ctx)
		if err != nil {
			return err
		}
		lastRecords, position := map[string]change.Record{}, uint64(0)
		err = store.Tail(ctx, 0, func(page change.Page) error {
			for _, record := range page.Records {
				if previous := record.GetPreviousPosition(); previous != position {
					p.Errorf("%s continues the log of %s after position %d, expected %d", p.node, log, previous, position)
				}
				if position = record.Position; record.IsRow() {
					lastRecords[string(record.Key)] = record
				}
			}
			if page.Through >= state.Head {
				return errAtHead
			}
			return nil
		})
		if failure.Is(err, failure.Truncated) {
			continue
		} else if !errors.Is(err, errAtHead) {
			return err
		}
		if position < state.Head {
			p.Fatalf("%s ends the log of %s at position %d, expected %d", p.node, log, position, state.Head)
		}
		for _, record := range lastRecords {
			if state.Owns(state.FindShard(record.Shard)) {
				p.requireRecord(record)
			}
		}
	}
	return nil
}

func (p *probe) requireRecord(record change.Record) {
	row := must(p.replica.DecodeRow(client.EncodedRow{Key: record.Key, Value: record.Value}))
	id := row["shipment_id"].(int64)
	if record.Kind == change.RecordDelete {
		row = nil
	}
	p.requireRow(client.Total, id, row)
}
