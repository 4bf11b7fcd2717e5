// @ts-check
// Adds a gram to a shipment for each line "SHIPMENT_ID ACCOUNT_ID" of standard input, and prints its new weight.
// Usage: node main.js SOURCE_URL SHARD_0_URL SHARD_1_URL ...

import { createInterface } from "node:readline";
import pg from "pg";
import { Router } from "./router.js";

const ADD_GRAM = `INSERT INTO shipments (shipment_id, account_id, weight_grams) VALUES ($1, $2, 1)
  ON CONFLICT (shipment_id, account_id) DO UPDATE SET weight_grams = shipments.weight_grams + 1
  RETURNING weight_grams`;

const [source, ...shards] = process.argv.slice(2).map((connectionString) => ({
  pool: new pg.Pool({ connectionString, connectionTimeoutMillis: 5000, allowExitOnIdle: true }).on("error", console.error),
}));
const router = new Router("shipments", source, shards);

for await (const line of createInterface({ input: process.stdin })) {
  const [shipmentID, accountID] = line.split(" ");
  const { rows } = await router.runTransaction(accountID, (client) => client.query(ADD_GRAM, [shipmentID, accountID]));
  console.log(rows[0].weight_grams);
}
