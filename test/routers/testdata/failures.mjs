// Usage: node failures.mjs SILENT_URL SHARD_URL, after a cutover to one shard.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { Router } from "../../../examples/node/router.js";

const pg = createRequire(new URL("../../../examples/node/", import.meta.url))("pg");
const [silent, shard] = process.argv.slice(2).map((connectionString) => ({
  pool: new pg.Pool({ connectionString, max: 1 }).on("error", console.error),
}));
const INSERT = "INSERT INTO shipments (shipment_id, account_id) VALUES (100, 7)";
const router = new Router("shipments", silent, [shard]);

for (const statement of ["SELECT 1 / 0", "SELECT pg_terminate_backend(pg_backend_pid())"]) {
  let callCount = 0;
  await assert.rejects(router.runTransaction(7, async (client) => {
    callCount++;
    await client.query(INSERT);
    await assert.rejects(client.query(statement));
  }));
  assert.equal(callCount, 1);
}
// The insert would conflict with a committed one.
assert.equal((await router.runTransaction("07", (client) => client.query(INSERT))).rowCount, 1);
await assert.rejects(router.runTransaction(undefined, assert.fail), TypeError);
await assert.rejects(new Router("shipments", silent, [silent], 1000).runTransaction(7, assert.fail), /no write side responded/);
process.exit();
