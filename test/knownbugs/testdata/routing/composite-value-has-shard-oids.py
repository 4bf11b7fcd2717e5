#!/usr/bin/python3
"""A composite value in binary format carries the shard's type OIDs, so asyncpg fails after the write has committed.

Steps: items has a column of the type mass (amount int, unit weight_unit), where weight_unit is an enum. After the cutover,
asyncpg, which always asks for the binary format, runs a keyed SELECT of that column, a SELECT of a whole row, and an
UPDATE ... RETURNING *.
Expected: the rows.
Got: OutdatedSchemaCacheError "unexpected data type of composite type attribute" each time. The UPDATE is applied.
Control: the field unit and the column packaging have the type text.
"""
import asyncio

import asyncpg

from harness import BASE_DEFINITION, BugError, run_case

DEFINITION = BASE_DEFINITION + """
CREATE TYPE weight_unit AS ENUM ('kg', 'lb');
CREATE TYPE mass AS (amount int, unit {type});
ALTER TABLE items ADD mass mass DEFAULT '(1,kg)';
ALTER TABLE shipments ADD packaging {type} DEFAULT 'kg';
"""
STATEMENTS = ["SELECT mass FROM items WHERE id = 1", "SELECT s FROM shipments s WHERE id = 1",
              "UPDATE items SET quantity = quantity + 1 WHERE id = 1 RETURNING *", "SELECT quantity FROM items WHERE id = 1"]


async def run_statements(url):
    connection, results = await asyncpg.connect(url), []
    for statement in STATEMENTS:
        try:
            results.append(repr(await connection.fetch(statement)))
        except (asyncpg.InterfaceError, asyncpg.InternalClientError, asyncpg.OutdatedSchemaCacheError) as error:
            results.append(repr(error))
    await connection.close()
    return results


def run_test(split, is_control):
    split.start_split(DEFINITION.format(type="text" if is_control else "weight_unit"))
    split.cut_over()
    expected, actual = (asyncio.run(run_statements(url)) for url in (split.get_url("reference"), split.get_proxy_url()))
    if expected != actual:
        raise BugError("\n".join(f"{statement}: expected {left}, got {right}"
                                 for statement, left, right in zip(STATEMENTS, expected, actual)))


if __name__ == "__main__":
    run_case(run_test)
