package opensearch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// trialQuery has every kind of condition, and matches the row of a trial.
const trialQuery = `{"filter": {"status": "held", "weight_grams": {"gte": 1}, "tracking_number": {"prefix": "RV"},
	"description": {"match": "pallet"}}, "sort": "-weight_grams", "facets": ["status"]}`

// Check copies, searches, verifies and deletes one row in a temporary partition. That finds whatever setting, template
// or missing permission would break those, without a list of them or the right to read the cluster's configuration.
func (c *Client) Check(ctx context.Context) admin.Finding {
	finding := admin.Finding{
		Name: "opensearch", Severity: admin.SeverityOK, Message: "a trial row was copied, searched, verified and deleted",
	}
	if err := c.runTrial(ctx); err != nil {
		finding.Severity, finding.Message = admin.SeverityFailure, err.Error()
		finding.Fix = fmt.Sprintf("check the user's permissions, and the index templates that match %s-*", c.options.IndexPrefix)
		if setting := "search.allow_expensive_queries"; strings.Contains(finding.Message, setting) {
			finding.Fix = "set " + setting + " to true: range filters, prefix filters, verify and export need it"
		}
	}
	return finding
}

// trial is a temporary partition and its one row.
type trial struct {
	*Partition
	row change.Row
}

func (c *Client) runTrial(ctx context.Context) (err error) {
	client := &Client{options: c.options, transport: c.transport}
	client.options.IndexPrefix += "-check-" + strings.ToLower(rand.Text()[:8])
	client.options.Schema, client.options.ShardCount, client.options.PartitionCount = schema.Default(), 1, 1
	defer func() { err = errors.Join(err, client.deleteIndexes(context.WithoutCancel(ctx))) }()
	t := &trial{Partition: newPartition(client, 0)}
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{{"copy", t.copyRow}, {"search", t.searchRow}, {"verify", t.verifyRow}, {"delete", t.deleteRow}} {
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("cannot %s a trial row: %w", step.name, err)
		}
	}
	return nil
}

// deleteIndexes names each index, because a cluster may refuse to delete by a wildcard.
func (c *Client) deleteIndexes(ctx context.Context) error {
	var indexes map[string]struct{}
	err := c.call(ctx, http.MethodGet, "/"+c.options.IndexPrefix+"-*/_alias?expand_wildcards=all", nil, &indexes)
	for index := range indexes {
		err = errors.Join(err, c.call(ctx, http.MethodDelete, "/"+index, nil, nil))
	}
	return err
}

func (t *trial) copyRow(ctx context.Context) error {
	builder := t.codec.schema.NewRowBuilder()
	valuesErr := builder.SetValues(map[string]any{
		"shipment_id": 1, "account_id": 1, "status": "held", "weight_grams": 2, "tracking_number": "RV1",
		"description": "one pallet",
	})
	key, keyErr := builder.AppendKey(nil)
	version := change.Version{Epoch: change.InitialEpoch, Position: 1}
	t.row = change.Row{Key: key, Value: builder.AppendValue(nil), Version: version}
	owners := []change.Ownership{{Epoch: version.Epoch}}
	_, joinErr := t.Join(ctx, &change.Join{Log: change.TotalLog, Position: version.Position, Owners: owners})
	writer := t.NewChunkWriter()
	defer writer.Close()
	if err := errors.Join(valuesErr, keyErr, joinErr, writer.Add(&t.row)); err != nil {
		return err
	}
	return writer.Commit(ctx, &change.Chunk{Snapshots: []change.Snapshot{{Low: version, High: version}}})
}

func (t *trial) searchRow(ctx context.Context) error {
	q, err := query.Parse(t.codec.schema, []byte(trialQuery))
	if err != nil {
		return err
	}
	result, err := t.Search(ctx, q)
	if err == nil && len(result.Hits) != 1 {
		err = fmt.Errorf("the search has %d hits, expected 1", len(result.Hits))
	}
	return err
}

func (t *trial) verifyRow(ctx context.Context) error {
	expectedHash, isEqual := change.HashRow(t.row.Key, t.codec.schema.AppendProjection(nil, t.row.Value)), false
	comparison := &change.Comparison{Expected: []change.ShardBuckets{{}}}
	_, err := t.ListReplicas()[0].Compare(ctx, comparison, func(page []change.Fingerprint) error {
		isEqual = len(page) == 1 && page[0].Hash == expectedHash
		return nil
	})
	if err == nil && !isEqual {
		err = errors.New("the index returns other contents than were written")
	}
	return err
}

func (t *trial) deleteRow(ctx context.Context) error {
	version := change.Version{Epoch: t.row.Version.Epoch, Position: t.row.Version.Position + 1}
	page := change.Page{After: t.row.Version.Position, Through: version.Position, Records: []change.Record{{
		Position: version.Position, Kind: change.RecordDelete, Origin: change.TotalLog, Version: version, Key: t.row.Key,
	}}}
	if _, err := t.Apply(ctx, &change.Batch{Log: change.TotalLog, Page: page}); err != nil {
		return err
	}
	return t.CollectTombstones(ctx, []change.ShardVersion{{Version: version}})
}
