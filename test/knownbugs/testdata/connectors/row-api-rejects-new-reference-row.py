#!/usr/bin/python3
"""After a cutover, the row API and import reject a valid row that refers to a reference row which is already committed.

Steps: split `ship` with the reference table `carriers`, and cut over. Ten times, commit a new carrier on the source, where
docs/postgresql-groups.md says to write it, and then PUT a shipment of that carrier with an Idempotency-Key. Repeat
each refused PUT after `wait --until caught-up`. Then pause the stream to shard 0, commit one more carrier, and import a
row of it with --skip-bad-rows. --control leaves out the cutover.

Expected: 201 as before the cutover, after a wait for the stream if necessary, or 503.
Got: 400 "violates foreign key constraint". The refusal is stored as the key's receipt, so the repeat gets 400 too.
import reports the valid row as bad and skips it.
"""
from harness import SetupError, find_key_in_shard, run_check

ROUND_COUNT = 10


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql("""CREATE TABLE carriers (id int PRIMARY KEY);
        CREATE TABLE ship (id bigint, account bigint, carrier int NOT NULL REFERENCES carriers, PRIMARY KEY (id, account))""")
    cluster.start_nodes_on_postgresql("ship", "account", "--reference", "carriers")
    cluster.start_split()
    if not is_control:
        cluster.run_handoff("cutover")
    account = find_key_in_shard(0, 2)

    def put_shipment(number):
        return cluster.send_request("PUT", f"/v1/rows/{number}/{account}", {"carrier": number}, {"Idempotency-Key": "first"})

    refused_numbers = []
    with cluster.connect() as source:
        for number in range(ROUND_COUNT):
            source.execute("INSERT INTO carriers VALUES (%s)", [number])
            response = put_shipment(number)
            if response.status == 400:
                refused_numbers.append(number)
            elif response.status not in (201, 503):
                raise SetupError(f"PUT returned {response}")
        cluster.require_cli("wait", "--until", "caught-up")
        repeat_refusal_count = sum(put_shipment(number).status == 400 for number in refused_numbers)
        cluster.require_cli("pause", "shard/0")
        source.execute("INSERT INTO carriers VALUES (100)")
    result = cluster.run_cli("import", "--skip-bad-rows", "-", input=f"id,account,carrier\n100,{account},100\n", timeout=80)
    is_skipped = "23503" in result.stdout + result.stderr
    return bool(refused_numbers) or is_skipped, (
        f"{len(refused_numbers)} of {ROUND_COUNT} valid writes got 400, and {repeat_refusal_count} of their repeats after the stream "
        f"had caught up; import {'skipped' if is_skipped else 'did not skip'} the valid row")


run_check(check)
