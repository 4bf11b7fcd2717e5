// Prints what node-postgres returns from the database at $DATABASE_URL.
import { once } from "node:events";
import { createRequire } from "node:module";

const pg = createRequire(new URL("../../../examples/node/", import.meta.url))("pg");
const clients = Array.from({ length: 3 }, () => new pg.Client(process.env.DATABASE_URL));
await Promise.all(clients.map((client) => client.connect()));
const [client, ...allOthers] = clients;
const state = { name: "state", text: "SELECT concat(current_setting('app.tenant', true)) AS tenant" };

// Prints a result, and lets each of others hold a server connection at once.
async function report(label, result, others = allOthers) {
  for (const other of others) {
    await other.query("BEGIN");
    console.log((await other.query(state)).rows);
  }
  for (const other of others) await other.query("SET app.tenant = 'other'; COMMIT");
  console.log(label, result.rowCount, result.rows, (await client.query(state)).rows);
}

await client.query("CREATE TABLE events (id serial PRIMARY KEY, name text UNIQUE, details jsonb, payload bytea)");
await report("set", await client.query("SELECT set_config($1, $2, false)", ["app.tenant", "main"]));
const insert = { name: "insert", text: "INSERT INTO events (name, details, payload) VALUES ($1, $2, $3) RETURNING id" };
for (const name of ["a", "é", "'"]) await report("insert", await client.query(insert, [name, { name }, Buffer.alloc(1 << 20)]));
await client.query("BEGIN; SAVEPOINT point; SET app.tenant = 'rolled back'");
await client.query(insert, ["a", null, null]).catch((error) => console.log(error.code, error.detail));
await client.query("ROLLBACK TO point");
await client.query(insert, ["committed", null, null]);
await report("savepoint", await client.query("COMMIT"));
await report("row limit", await client.query({ text: "SELECT id, details, length(payload) FROM events ORDER BY id", rows: 2 }));

await report("listen", await client.query("LISTEN changes"), allOthers.slice(1));
const notification = once(client, "notification");
await allOthers[0].query("NOTIFY changes, 'payload'");
console.log((await notification)[0].payload);
await report("unlisten", await client.query("UNLISTEN *"));

// The pool has more clients than the proxy has server connections.
const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL, max: 8 });
const square = { name: "square", text: "SELECT $1::int * $1 AS square" };
const results = await Promise.all(Array.from({ length: 100 }, (_, index) => pool.query(square, [index])));
console.log(results.map((result) => result.rows[0].square).join());
await client.query("DROP TABLE events");
await Promise.all([pool, ...clients].map((ended) => ended.end()));
