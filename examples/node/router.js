// @ts-check
// Sends an application's own SQL to the write side of a PostgreSQL table that tablesplit is splitting.
// It needs node-postgres and no connection to tablesplit: the wrong side refuses a transaction, and the router then
// tries the other. It keeps no session state, so it works through a pooler in transaction mode.

import { createHash } from "node:crypto";
import { setTimeout } from "node:timers/promises";

const WRONG_SIDE = "TS001";
const FENCED = "TS002";
const SERIALIZATION_FAILURE = "40001";
/** A shard is not installed yet, or the source was uninstalled since the last check. */
const UNDEFINED_SCHEMA = "3F000";
/** Each side may fail once without saying which is the write side, as when abort drops its metadata. */
const MAX_SIDE_ERROR_COUNT = 3;
const MAX_RETRY_DELAY_MS = 50;

/**
 * @typedef {import("pg").PoolClient} Client
 * @typedef {{pool: import("pg").Pool, schema?: string}} Table The table on one side.
 */

/** @param {string} shardKey @param {number} shardCount @returns {number} */
export function computeShard(shardKey, shardCount) {
  return createHash("sha256").update(shardKey).digest().readUInt32BE() % shardCount;
}

/** @param {string} schema @param {string} tableName @returns {string} */
export function getMetadataSchema(schema, tableName) {
  const readable = [...tableName].map((character) => character.toLowerCase()[0]).join("").replace(/[^a-z0-9]/g, "_");
  const digest = createHash("sha256").update(`${schema}\0${tableName}`).digest("hex");
  return `tablesplit_${readable.slice(0, 24)}_${digest.slice(0, 8)}`;
}

/**
 * Runs body in a transaction, and commits unless it throws.
 * @template Result
 * @param {Table} side @param {(client: Client) => Promise<Result>} body @returns {Promise<Result>}
 */
async function runOnSide(side, body) {
  const client = await side.pool.connect();
  /** A lost connection fails the query and also emits an event, which would end the process without a listener. */
  const ignoreError = () => {};
  let isBroken = false;
  client.on("error", ignoreError);
  try {
    await client.query("BEGIN");
    const result = await body(client);
    // COMMIT of a failed transaction raises no error.
    if ((await client.query("COMMIT")).command !== "COMMIT") throw new Error("the transaction was rolled back");
    return result;
  } catch (error) {
    await client.query("ROLLBACK").catch(() => (isBroken = true));
    throw error;
  } finally {
    client.off("error", ignoreError);
    client.release(isBroken);
  }
}

/** Remembers the last known write side of each shard. */
export class Router {
  /**
   * After `tablesplit finish`, source may be null, and the router then uses only the shards.
   * @param {string} tableName @param {Table|null} source @param {Table[]} shards @param {number} [timeoutMs]
   */
  constructor(tableName, source, shards, timeoutMs = 30000) {
    this.tableName = tableName;
    this.source = source;
    this.shards = shards;
    this.timeoutMs = timeoutMs;
    this.isOnShard = shards.map(() => false);
    this.isInstalled = false;
  }

  /**
   * Calls body at most once, in a transaction on the write side of shardKey. body must keep to that key's rows.
   * @template Result
   * @param {string|number|bigint} shardKey @param {(client: Client) => Promise<Result>} body @returns {Promise<Result>}
   */
  async runTransaction(shardKey, body) {
    const keyText = String(shardKey);
    const shard = computeShard(keyText, this.shards.length);
    const deadline = performance.now() + this.timeoutMs;
    let [isOnShard, normalized] = [this.isOnShard[shard], keyText];
    let sideErrorCount = 0;
    for (let delayMs = 1; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      const side = isOnShard || this.source === null ? this.shards[shard] : this.source;
      let hasStarted = false;
      try {
        const outcome = await runOnSide(side, async (client) => {
          normalized = await this.#checkSide(client, side, keyText);
          if (normalized !== keyText) return null;
          hasStarted = true;
          this.isOnShard[shard] = isOnShard;
          return { result: await body(client) };
        });
        if (outcome === null) break;
        return outcome.result;
      } catch (error) {
        const code = /** @type {{code: string}} */ (error).code;
        const isWrongSide = code === WRONG_SIDE || (code === UNDEFINED_SCHEMA && isOnShard);
        const isSideError = ![WRONG_SIDE, FENCED, SERIALIZATION_FAILURE, UNDEFINED_SCHEMA].includes(code);
        if (code === UNDEFINED_SCHEMA) this.isInstalled = false;
        sideErrorCount += Number(isSideError);
        if (hasStarted || sideErrorCount === MAX_SIDE_ERROR_COUNT || performance.now() > deadline) throw error;
        if (isWrongSide || isSideError) isOnShard = this.isOnShard[shard] = !isOnShard;
      }
      await setTimeout(delayMs);
    }
    return this.runTransaction(normalized, body);
  }

  /**
   * Returns the key's own text. If that is keyText, no handoff of its shard overlaps the transaction.
   * @param {Client} client @param {Table} side @param {string} keyText @returns {Promise<string>}
   */
  async #checkSide(client, side, keyText) {
    const metadata = getMetadataSchema(side.schema ?? "public", this.tableName);
    if (side === this.source && !this.isInstalled) {
      // Before start and after abort the source has no metadata, and is the write side.
      const { rows } = await client.query("SELECT to_regnamespace($1) IS NOT NULL AS is_installed", [metadata]);
      if (!rows[0].is_installed) return keyText;
      this.isInstalled = true;
    }
    const check = `CASE WHEN key = $1 THEN ${metadata}.check_key(key) END`;
    return (await client.query(`SELECT key, ${check} FROM ${metadata}.normalize_key($1) key`, [keyText])).rows[0].key;
  }
}
