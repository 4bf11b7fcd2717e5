"""Adds a gram to a shipment for each line "SHIPMENT_ID ACCOUNT_ID" of standard input, and prints its new weight.

Usage: main.py SOURCE_URL SHARD_0_URL SHARD_1_URL ...
"""

import sys
from contextlib import ExitStack
from functools import partial

from psycopg_pool import ConnectionPool

from router import Connection, Router, Table

ADD_GRAM = """INSERT INTO shipments (shipment_id, account_id, weight_grams) VALUES (%s, %s, 1)
    ON CONFLICT (shipment_id, account_id) DO UPDATE SET weight_grams = shipments.weight_grams + 1
    RETURNING weight_grams"""


def add_gram(shipment_id: int, account_id: int, connection: Connection) -> int:
    [(weight_grams,)] = connection.execute(ADD_GRAM, [shipment_id, account_id], prepare=False)
    return int(weight_grams)


def main() -> None:
    with ExitStack() as stack:
        pools = [stack.enter_context(ConnectionPool(url, min_size=0, max_size=4, timeout=5)) for url in sys.argv[1:]]
        source, *shards = [Table(pool.connection) for pool in pools]
        router = Router("shipments", source, shards)
        for line in sys.stdin:
            shipment_id, account_id = map(int, line.split())
            print(router.run_transaction(account_id, partial(add_gram, shipment_id, account_id)), flush=True)


if __name__ == "__main__":
    main()
