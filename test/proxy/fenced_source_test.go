package proxy

import (
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/pgroute"
)

// requireWritesFollowMissedHandoffs takes an otherwise idle cluster after a rollback, when the proxy sends a write to the
// source without reading the ownership first.
func (c *cluster) requireWritesFollowMissedHandoffs() {
	t, settings := c.T, c.settings.PostgreSQL
	client := sqlClient{t, c.connect(c.proxyURL + "&application_name=writer")}
	defer client.Close(t.Context())
	const update = "UPDATE shipments SET weight_grams = weight_grams + 1 WHERE account_id = 2 AND shipment_id = "
	client.run("INSERT INTO shipments (shipment_id, account_id, weight_grams) VALUES (100, 2, 0)")

	location := settings.Shards[pgroute.ComputeShard("2", len(settings.Shards))]
	shard := sqlClient{t, c.connect(must(c.settings.ResolveURL(location)))}
	shard.run("SET search_path = " + pgx.Identifier{location.Schema}.Sanitize())
	for index, write := range []func(id string){
		func(id string) { client.run(update + id + " => UPDATE 1") },
		func(id string) { client.run("BEGIN", update+id+" => UPDATE 1", "COMMIT => COMMIT") },
		func(id string) {
			if tag := must(client.Exec(t.Context(), update+"$1", id)); tag.RowsAffected() != 1 {
				t.Fatalf("the prepared update of shipment %s returned %q, expected one row", id, tag)
			}
		},
	} {
		write("100")
		c.runHandoff("cutover", "--accept-unsupported-queries")
		// The total table lacks this row, so an update there would match nothing.
		c.runCommand("pause", "total")
		id := strconv.Itoa(101 + index)
		shard.run("INSERT INTO shipments (shipment_id, account_id, weight_grams) VALUES (" + id + ", 2, 0)")
		write(id)
		shard.run("SELECT weight_grams FROM shipments WHERE shipment_id = " + id + " => 1")
		c.runCommand("resume", "total")
		c.runHandoff("rollback")
	}

	// As after a restore, the source's connections end, and it has earlier epochs. Its fence still accepts writes.
	client.run(update + "100 => UPDATE 1")
	source := sqlClient{t, c.connect(must(c.settings.ResolveURL(settings.Source)))}
	const shiftEpochs = "UPDATE %s.ownership SET epoch = epoch + %d"
	metadata := pgroute.GetMetadataSchema("public", "shipments")
	source.run("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'writer'",
		fmt.Sprintf(shiftEpochs, metadata, -2))
	client.requireWait(update + "100")
	source.run(fmt.Sprintf(shiftEpochs, metadata, 2))
	client.run(update + "100 RETURNING weight_grams => 5")
}
