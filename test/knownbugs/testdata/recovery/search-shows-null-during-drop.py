#!/usr/bin/python3
"""P24, P34: while migrate drops an indexed column, hits of the filter extra=100 show extra=null. The control drops another column."""
import collections, threading
from local_cluster import *


def run_case(cluster, is_control):
    names, counts, stop_event = [f"extra_{index}" for index in range(12)], collections.Counter(), threading.Event()
    definition = cluster.send_request("GET", "/v1/schema")[1]
    definition = definition.get("schema", definition)

    def run_migration():
        columns = definition["columns"] + [{"name": name, "type": "int64", "search": ["equality"]} for name in names]
        with open(os.path.join(cluster.root, "schema.yaml"), "w") as file:
            json.dump({**{key: definition[key] for key in ("table", "primary_key", "shard_key")}, "columns": columns}, file)
        cluster.require_cli("migrate", file.name)

    def read_rows():
        while not stop_event.is_set():
            hits = cluster.send_request("POST", "/v1/search", {"filter": {column: 100}})[1].get("hits") or []
            for method, row in [("search", hit["row"]) for hit in hits] + [("GET ?from=search", cluster.send_request("GET", "/v1/rows/1/1?from=search")[1])]:
                counts[method, row.get(column, "absent")] += 1

    run_migration()
    cluster.send_request("PUT", "/v1/rows/1/1", dict.fromkeys(names, 100))
    cluster.start_split()
    column, threads = names[0], [threading.Thread(target=read_rows, daemon=True) for _ in range(4)]
    [thread.start() for thread in threads]
    while len(names) > 1:
        column = names[0 if is_control else -1]
        names.pop()
        run_migration()
        cluster.require_cli("wait", "--until", "copied")
    stop_event.set()
    [thread.join() for thread in threads]
    if not counts["search", 100]:
        raise SetupError(f"no hit had the value 100: {counts}")
    return any(value not in (100, "absent") for _, value in counts), f"expected 100 or absent: {dict(counts)}"


run_scenario(run_case)
