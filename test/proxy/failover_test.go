package proxy

import (
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// readMetrics returns those of the first proxy.
func (c *cluster) readMetrics() string {
	node := c.settings.ListNodes(config.RoleProxy)[0]
	request := must(http.NewRequest(http.MethodGet, c.settings.GetHTTPURL(&node)+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+must(c.settings.ReadAdminToken()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func (c *cluster) waitForMetric(client sqlClient, sample string) {
	client.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for !strings.Contains(c.readMetrics(), "\ntablesplit_proxy_"+sample+"\n") {
		if time.Sleep(5 * time.Millisecond); time.Now().After(deadline) {
			client.Fatalf("the metrics have not shown %q within 2 minutes", sample)
		}
	}
}

// testQueuedReadDuringFailover needs a pool_size of 1. A read across shards has waited for the total table, and then waits
// for the pool's connection. The source meanwhile loses its connections, as in a failover. The read's new connection may
// be to a server that lacks streamed rows, so the read must wait for the stream again, which is behind.
func (c *freightCluster) testQueuedReadDuringFailover(reader, writer sqlClient) {
	const read = "SELECT max(balance) FROM accounts WHERE id IN ({a}, {b})"
	holder := c.connectClient(reader, c.proxyURLs[0])
	reader.run("UPDATE accounts SET balance = 1000 WHERE id = {a}")
	holder.run("BEGIN", "SELECT FROM notes")
	result := make(chan string, 1)
	go func() { result <- reader.query(read) }()
	c.waitForMetric(holder, "waiting_clients 1")
	func() {
		c.runCommand("pause", "total")
		defer c.runCommand("resume", "total")
		writer.run("UPDATE accounts SET balance = 1001 WHERE id = {a}")
		runSQL(reader.T, c.source.GetURL("source"), terminateApplication)
		c.waitForMetric(holder, "waiting_clients 0")
		reader.requireCanceled(read, result)
	}()
	reader.run(read + " => 1001")
}
