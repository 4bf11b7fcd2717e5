package opensearch

import (
	"context"
	"net/http"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// putUntilCleanup creates a template or a pipeline on the shared server, so the test must not be parallel.
func putUntilCleanup(t *testing.T, client *Client, path string, body object) {
	t.Helper()
	require(t, client.call(t.Context(), http.MethodPut, path, body, nil))
	t.Cleanup(func() { require(t, client.call(context.Background(), http.MethodDelete, path, nil, nil)) })
}

func TestTemplatesDoNotAffectTheIndex(t *testing.T) {
	settings := object{"default_pipeline": "stamp", "final_pipeline": "stamp", "max_result_window": 10}
	mappings := object{"_source": object{"enabled": false}, "_routing": object{"required": true}}
	for path, template := range map[string]object{
		"/_index_template/global": {"index_patterns": "*", "template": object{"settings": settings, "mappings": mappings}},
		"/_template/global":       {"index_patterns": "*", "settings": settings, "mappings": mappings},
		"/_index_template/narrow": {"index_patterns": "test*", "template": object{"settings": settings}},
	} {
		t.Run(path, func(t *testing.T) {
			client := newClient(t, newOptions(t, schema.Default(), 1))
			stamp := object{"set": object{"field": "ingested", "value": true}}
			putUntilCleanup(t, client, "/_ingest/pipeline/stamp", object{"processors": []object{stamp}})
			putUntilCleanup(t, client, path, template)
			partition, _ := newCopiedPartition(t, schema.Default())
			row := newShipment(t, 2)
			applyRow(t, partition, row)
			for name, read := range readers {
				if version, err := read(t.Context(), partition, row.Key); err != nil || version != row.Version {
					t.Errorf("the %s got version %s and error %v, expected %s", name, version, err, row.Version)
				}
			}
		})
	}
}
