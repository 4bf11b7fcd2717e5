// Usage: node time_key.mjs SHARD_URL..., after the cutover of a table whose shard key is a date.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { Router } from "../../../examples/node/router.js";

const pg = createRequire(new URL("../../../examples/node/", import.meta.url))("pg");
const shards = process.argv.slice(2).map((connectionString) => ({ pool: new pg.Pool({ connectionString, max: 1 }) }));
const router = new Router("days", null, shards);
for (let day = 1; day <= 12; day++) {
  const key = new Date(2025, 5, day);
  for (const statement of ["INSERT INTO days (day) VALUES ($1)", "DELETE FROM days WHERE day = $1"]) {
    assert.equal((await router.runTransaction(key, (client) => client.query(statement, [key]))).rowCount, 1);
  }
}
process.exit();
