//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

var copyNames = []string{"total", "shards", "search"}

// hit is a row as a copy returned it. The zero value is an absent row.
type hit struct {
	Row     map[string]any
	Version string
	ETag    string
}

// isSameWrite reports whether two versions or ETags name one write. PostgreSQL's write side shows an opaque ETag, and
// its sinks the log position within it.
func isSameWrite(first, second string) bool {
	firstTag, firstErr := change.ParseETag(first)
	secondTag, secondErr := change.ParseETag(second)
	requireNoError(errors.Join(firstErr, secondErr))
	return firstTag.Version == secondTag.Version
}

func (h hit) getInteger(name string) int {
	value, _ := h.Row[name].(float64)
	return int(value)
}

// checkHit requires a state of key that is no older than the last one that copyName has shown.
func (c *client) checkHit(operation, copyName string, key int, actual hit) {
	shownIndex := &c.shownIndexes[copyName][key]
	candidates := c.states[key][*shownIndex:]
	offset := slices.IndexFunc(candidates, func(s state) bool {
		return (s.row == nil) == (actual.Row == nil) && (s.row == nil || isSameWrite(s.version, actual.Version+actual.ETag))
	})
	if offset < 0 {
		log.Fatalf("FAIL: %s of %s from %q returned version %q, expected a state from %q to %q", operation,
			c.formatPath(key), copyName, actual.Version, candidates[0].version, candidates[len(candidates)-1].version)
	}
	if *shownIndex += offset; actual.Row == nil {
		return
	}
	if err := c.table.compareRow(candidates[offset].row, actual.Row, copyName); err != nil {
		log.Fatalf("FAIL: %s of %s from %q at %s: %v", operation, c.formatPath(key), copyName, actual.Version, err)
	}
}

// checkRead reads key from copyName, or from the write side if that is empty.
func (c *client) checkRead(copyName string, key int) {
	path := c.formatPath(key)
	if copyName != "" {
		path += "?from=" + copyName
	}
	var actual hit
	switch result := c.api.sendRequest(request{method: http.MethodGet, path: path}); {
	case result.isRetryable():
		return
	case result.status == http.StatusOK:
		actual.Version = result.version
		requireNoError(json.Unmarshal(result.body, &actual.Row))
	case result.status != http.StatusNotFound:
		log.Fatalf("FAIL: GET %s returned %d %s", path, result.status, result.body)
	}
	c.checkHit("read", copyName, key, actual)
}

// checkSearch lists the tenant's rows. A complete result shows the absence of every other key.
func (c *client) checkSearch() {
	body := fmt.Appendf(nil, `{"filter": {"tenant": %d}, "limit": 1000, "facets": ["state"]}`, c.tenant)
	result := c.api.sendRequest(request{method: http.MethodPost, path: "/v1/search", body: body})
	if result.isRetryable() {
		return
	}
	var page struct {
		Total    int
		Complete bool
		Hits     []hit
		Facets   map[string][]struct {
			Value any
			Count int
		}
	}
	requireNoError(json.Unmarshal(result.body, &page))
	hits, countsByState := map[int]hit{}, map[any]int{}
	for _, h := range page.Hits {
		hits[h.getInteger("id")] = h
		countsByState[h.Row["state"]]++
	}
	isConsistent := page.Total == len(hits) && page.Total == len(page.Hits) &&
		len(page.Facets["state"]) == len(countsByState)
	for _, facet := range page.Facets["state"] {
		isConsistent = isConsistent && facet.Count == countsByState[facet.Value]
	}
	if result.status != http.StatusOK || !isConsistent {
		log.Fatalf("FAIL: search %s returned %d %.200s with %d keys and facets %v, expected %v",
			body, result.status, result.body, len(hits), page.Facets, countsByState)
	}
	for key := range keyCount {
		if page.Complete || hits[key].Row != nil {
			c.checkHit(fmt.Sprintf("search (complete: %t)", page.Complete), "search", key, hits[key])
		}
	}
}

// checkExport requires that the JSON Lines in output are exactly the last states of the clients' keys.
func checkExport(output []byte, copyName string, clients []*client) {
	var hits [clientCount][keyCount]hit
	for line := range bytes.Lines(output) {
		var h hit
		requireNoError(json.Unmarshal(line, &h.Row))
		stored := &hits[h.getInteger("tenant")][h.getInteger("id")]
		if stored.Row != nil {
			log.Fatalf("FAIL: the export from %s repeats the key of %.100s", copyName, line)
		}
		*stored = h
	}
	for tenant, c := range clients {
		for key, h := range hits[tenant] {
			lastIndex := len(c.states[key]) - 1
			c.shownIndexes[copyName][key], h.Version = lastIndex, c.states[key][lastIndex].version
			c.checkHit("export", copyName, key, h)
		}
	}
}
