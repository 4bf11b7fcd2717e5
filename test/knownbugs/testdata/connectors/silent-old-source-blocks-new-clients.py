#!/usr/bin/python3
"""After `finish`, a former source that does not answer fails the first calls of each new client for 10 s or longer.

Steps: split a PostgreSQL table, cut over and finish. The source's host then stops answering, as when it is switched off or
cut off: a TCP relay before it forwards nothing. The shards and all nodes stay healthy. Three new Go programs each call
PutBatch, Put or Get three times, and the gateway gets its first PUT since the cutover.
--control leaves out the fault.

Expected: each call succeeds on its shard, the first one after about 300 ms.
Got: the first one or two Put calls and the first Get time out after 10 s, and the gateway answers 504. PutBatch
times out two or three times in a row, and an import of one row takes 40 s. The built-in store passes with its source paused.
"""
import subprocess

from harness import SetupError, TCPRelay, run_check

PROGRAM = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tablesplit/tablesplit/client"
)

// The arguments are the method, a token and the nodes' addresses.
func main() {
	ctx := context.Background()
	table, err := client.Connect(ctx, client.Options{Addresses: os.Args[3:], Token: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	row := client.Row{"id": 1, "account": 1}
	for range 3 {
		start := time.Now()
		switch os.Args[1] {
		case "PutBatch":
			err = table.PutBatch(ctx, []client.Row{row})
		case "Put":
			_, err = table.Put(ctx, row)
		case "Get":
			_, err = table.Get(ctx, row)
		}
		fmt.Printf("%.1f s: %.15v\n", time.Since(start).Seconds(), err)
	}
}
'''


def check(cluster, is_control):
    program = cluster.build_go_program(PROGRAM)
    cluster.start_postgresql()
    relay = TCPRelay(cluster.postgresql_port)
    cluster.run_sql("CREATE TABLE ship (id bigint, account bigint, PRIMARY KEY (id, account)); INSERT INTO ship VALUES (1, 1)")
    cluster.run_sql("CREATE DATABASE shards", "postgres")
    cluster.start_nodes("--shards", "2", "--table", "ship", "--shard-key", "account", "--postgresql-shards", cluster.get_url("shards"),
                        "--postgresql-source", f"postgresql://postgres@127.0.0.1:{relay.port}/source")
    cluster.start_split()
    cluster.run_handoff("cutover")
    cluster.require_cli("finish", "--yes")
    relay.is_silent = not is_control
    try:
        programs = {method: subprocess.Popen([program, method, cluster.token, *cluster.list_node_addresses()], stdout=subprocess.PIPE, text=True)
                    for method in ("PutBatch", "Put", "Get")}
        status = cluster.send_request("PUT", "/v1/rows/2/2", {}).status
        results = {method: process.communicate(timeout=60)[0].splitlines() for method, process in programs.items()}
    finally:
        relay.is_silent = False
    if any(len(lines) != 3 for lines in results.values()):
        raise SetupError(f"a Go program failed: {results}")
    has_failure = any(not line.endswith("<nil>") for lines in results.values() for line in lines)
    return has_failure or status != 201, f"HTTP PUT {status}; {results}"


run_check(check)
