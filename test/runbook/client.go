//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"time"
)

// keyCount keys of one client fit in one page of a search.
const keyCount = 600

// state is a key after a saved write.
type state struct {
	version string
	row     row
}

type answeredWrite struct {
	request  request
	response response
	sendTime time.Time
}

// client is the only writer of its tenant, so it knows every state of its keys and the response to each write.
type client struct {
	api    *api
	table  *table
	tenant int
	random *rand.Rand
	states [keyCount][]state
	// shownIndexes has, for each copy and key, the index of the newest state that the copy has shown.
	shownIndexes map[string]*[keyCount]int
	writes       []answeredWrite
}

func newClient(api *api, table *table, tenant int) *client {
	c := &client{api: api, table: table, tenant: tenant, random: rand.New(rand.NewPCG(*seed, uint64(tenant)))}
	c.shownIndexes = map[string]*[keyCount]int{"": {}, "total": {}, "shards": {}, "search": {}}
	for key := range c.states {
		c.states[key] = []state{{}}
	}
	return c
}

func (c *client) formatPath(key int) string { return fmt.Sprintf("/v1/rows/%d/%d", key, c.tenant) }

func (c *client) insertRows() {
	for key := range keyCount {
		c.checkWrite(http.MethodPut, key)
	}
}

func (c *client) sendRequests(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(8 * time.Millisecond):
		}
		key := c.random.IntN(chooseOne(c.random, 4, 60, keyCount))
		c.table.mutex.RLock()
		switch choice := c.random.IntN(200); {
		case choice < 80:
			c.checkWrite(http.MethodPatch, key)
		case choice < 100:
			c.checkWrite(http.MethodPut, key)
		case choice < 108:
			c.checkWrite(http.MethodDelete, key)
		case choice < 118:
			c.checkRepeat()
		case choice < 140 || c.tenant%2 == 0:
			// Half of the clients read no sink, and so keep writing while one is unavailable.
			c.checkRead("", key)
		case choice < 142:
			c.checkSearch()
		default:
			c.checkRead(chooseOne(c.random, copyNames...), key)
		}
		c.table.mutex.RUnlock()
	}
}

// generateChanges returns a few columns from both ends of the table, and for a whole row the padding.
func (c *client) generateChanges(isWholeRow bool) row {
	columns, changes := c.table.columns, row{}
	changes[columns[1+c.random.IntN(3)]] = fmt.Sprint("s", c.random.IntN(6))
	for range c.random.IntN(3) {
		if changed := columns[len(columns)-1-c.random.IntN(5)]; !changed.isMigrating {
			changes[changed] = chooseOne[any](c.random, nil, "", fmt.Sprint(c.random.Uint32()), "x")
		}
	}
	if isWholeRow {
		var padding []byte
		for range chooseOne(c.random, 2, 12, 100, 300) {
			padding = fmt.Appendf(padding, "%x", c.random.Uint64())
		}
		changes[columns[0]] = string(padding)
	}
	return changes
}

func (c *client) checkWrite(method string, key int) {
	previous := c.states[key][len(c.states[key])-1]
	r := request{method: method, path: c.formatPath(key)}
	r.headers = map[string]string{"Idempotency-Key": fmt.Sprint(c.random.Uint64())}
	var next row
	if method != http.MethodDelete {
		next = row{}
		if method == http.MethodPatch {
			maps.Copy(next, previous.row)
		}
		body := map[string]any{}
		for changed, value := range c.generateChanges(method == http.MethodPut) {
			next[changed], body[changed.name] = value, value
		}
		r.body = must(json.Marshal(body))
	}
	expectedStatus := http.StatusOK
	switch {
	case previous.row == nil && method == http.MethodPut:
		expectedStatus = http.StatusCreated
	case previous.row == nil:
		expectedStatus = http.StatusNotFound
	case c.random.IntN(4) == 0:
		r.headers["If-Match"] = previous.version
	case c.random.IntN(20) == 0 && len(c.states[key]) > 2:
		r.headers["If-Match"] = c.states[key][len(c.states[key])-2].version
		expectedStatus = http.StatusPreconditionFailed
	}
	sendTime := time.Now()
	result := c.sendWrite(r)
	if result.isRetryable() {
		return
	}
	if result.status != expectedStatus {
		log.Fatalf("FAIL: %s %s %v after version %s returned %d %s, expected %d",
			method, r.path, r.headers, previous.version, result.status, result.body, expectedStatus)
	}
	c.writes = append(c.writes, answeredWrite{r, result, sendTime})
	if result.status < http.StatusMultipleChoices {
		c.states[key] = append(c.states[key], state{result.version, next})
		c.shownIndexes[""][key]++
		c.api.savedCount.Add(1)
	}
}

// sendWrite repeats r until its outcome is known. A first response of 503 is final: r must never take effect.
func (c *client) sendWrite(r request) response {
	result := c.api.sendRequest(r)
	if result.status == http.StatusGatewayTimeout {
		waitUntil(func() error {
			if result = c.api.sendRequest(r); result.isRetryable() {
				return fmt.Errorf("%s %s returned %d %s", r.method, r.path, result.status, result.body)
			}
			return nil
		})
	}
	return result
}

func (c *client) checkRepeat() {
	first := chooseOne(c.random, c.writes...)
	if time.Since(first.sendTime) > 280*time.Second {
		return
	}
	result := c.api.sendRequest(first.request)
	if !result.isRetryable() && (result.status != first.response.status || result.version != first.response.version) {
		log.Fatalf("FAIL: the repeat of %s %s %.100s after %s returned %d %s, expected %d %s",
			first.request.method, first.request.path, first.request.body, time.Since(first.sendTime),
			result.status, result.body, first.response.status, first.response.body)
	}
}
