#!/usr/bin/env python3
"""One search whose page is too large crashes OpenSearch, where the built-in index answers 413.

Steps: 2,000 rows have a `match` column of 200 kB, a fifth of the default row limit. OpenSearch has its default heap of
1 GiB. Three searches ask for a `limit` of 1, 1,000 and 1. The control uses the built-in index.

Expected: "Hits of a page or of a partition's part of it: 64 MiB; lower `limit` after a 413" (docs/search.md), and the
same results on both indexes (docs/opensearch.md).
Got: OpenSearch exits with OutOfMemoryError, so every later search gets 503 and the streams to the index stop. A token
with the right `read` suffices.
"""
import sys
from helper import *

SCHEMA = """
table: shipments
columns:
  - {name: id, type: int64}
  - {name: account_id, type: int64}
  - {name: description, type: string, search: [match]}
primary_key: [id, account_id]
shard_key: account_id
"""
VALUE_BYTES = 200_000


def run(testbed, is_control):
    opensearch = None if is_control else testbed.start_opensearch()
    flags = () if is_control else ("--opensearch", opensearch.url)
    cluster = testbed.start_cluster("--shards", "8", "--shard-nodes", "3", *flags, schema=SCHEMA)
    cluster.require_cli("start")
    cluster.require_cli("wait", "--until", "ready")
    description = ("pallet" * 20 + " ") * (VALUE_BYTES // 121)
    for first_id in range(0, 2000, 100):
        cluster.import_rows({"id": i, "account_id": i, "description": description} for i in range(first_id, first_id + 100))
    cluster.require_cli("wait", "--until", "caught-up", "--timeout", "100s")
    statuses = []
    for limit in (1, 1000, 1):
        status, result = cluster.run_search({"limit": limit})
        statuses.append(status)
        print(f"limit={limit}: {status} {str(result)[:200] if status != 200 else ''}")
    if statuses[0] != 200:
        raise SetupError("the first search failed")
    exit_code = opensearch and opensearch.process.poll()
    if exit_code:
        print([line for line in open(opensearch.directory + "/output.log") if "OutOfMemory" in line][:1])
    return statuses != [200, 413, 200], f"statuses {statuses}; OpenSearch's exit code is {exit_code}"


run_scenario(run)
