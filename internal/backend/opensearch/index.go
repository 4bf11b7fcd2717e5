package opensearch

import (
	"context"
	"net/http"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// createIndex creates an index with one primary shard, unless it exists. It has up to three copies, as the nodes allow.
func (c *Client) createIndex(ctx context.Context, name string, mappings object) error {
	settings := object{
		"number_of_shards": 1, "auto_expand_replicas": "0-2", "refresh_interval": -1, "translog.durability": "request",
		"mapping.total_fields.limit": 4 * schema.MaxColumnCount,
		// With segment replication, which a cluster can make its default, a replica lacks acknowledged writes.
		"replication.type": "DOCUMENT",
		// No template with the pattern "*" applies to an index that is created hidden.
		"hidden": true,
		// These are OpenSearch's defaults, which a template with a narrower pattern could otherwise replace.
		"default_pipeline": "_none", "final_pipeline": "_none", "search.default_pipeline": "_none",
		"max_result_window": 10000, "max_terms_count": 65536, "max_regex_length": maxPrefixBytes,
	}
	err := c.call(ctx, http.MethodPut, "/"+name, object{"settings": settings, "mappings": mappings}, nil)
	if err != nil && !hasErrorType(err, "resource_already_exists_exception") {
		return err
	}
	// Wildcards, in the operator's requests and in snapshots, leave out a hidden index.
	return c.call(ctx, http.MethodPut, "/"+name+"/_settings", object{"index.hidden": false}, nil)
}
