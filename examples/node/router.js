// @ts-check
// Sends an application's own SQL to the write side of a PostgreSQL table that tablesplit is splitting.
// It needs node-postgres and no connection to tablesplit: the wrong side refuses a transaction, and the router then
// tries the other. It keeps no session state, so it works through a pooler in transaction mode.

import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const WRONG_SIDE = "TS001";
const FENCED = "TS002";
const SERIALIZATION_FAILURE = "40001";
/** A handoff's drain has outlasted the session's lock_timeout. */
const LOCK_NOT_AVAILABLE = "55P03";
/** A shard is not installed yet, or the source was uninstalled since the last check. */
const UNDEFINED_SCHEMA = "3F000";
const RETRIED_CODES = [WRONG_SIDE, FENCED, SERIALIZATION_FAILURE, LOCK_NOT_AVAILABLE, UNDEFINED_SCHEMA];
/** Each side may fail once without saying which is the write side, as when abort drops its metadata. */
const MAX_SIDE_ERROR_COUNT = 3;
const MAX_RETRY_DELAY_MS = 50;
/** After this time without a response from one side, the router tries the other too. */
const PROBE_DELAY_MS = 500;
/** Says whether the table's split exists, and whether the table is published for that of another table. */
const INSTALLATION_QUERY = `SELECT to_regnamespace($1) IS NOT NULL AS is_installed, EXISTS (
  SELECT FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_rel r ON r.prpubid = p.oid
  WHERE r.prrelid = format('%I.%I', $2::text, $3::text)::regclass
    AND p.pubname ^@ 'tablesplit_' AND NOT p.pubname ^@ $1) AS is_member`;

/**
 * @typedef {import("pg").PoolClient} Client
 * @typedef {{pool: import("pg").Pool, schema?: string}} Table The table on one side.
 * @typedef {string|Date} Key A Date goes to the server as node-postgres formats it in the application's statements.
 * @typedef {{isOnShard: boolean, client?: Client, normalized?: string, error?: any}} Outcome
 *   An open transaction that has run the side check, or an error.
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

/** A lost connection fails the query and also emits an event, which would end the process without a listener. */
function ignoreError() {}

/** @param {Client} client @param {boolean} isBroken @returns {void} */
function releaseClient(client, isBroken) {
  client.off("error", ignoreError);
  client.release(isBroken);
}

/** @param {Client} client @returns {Promise<void>} */
async function rollBackAndRelease(client) {
  releaseClient(client, await client.query("ROLLBACK").then(() => false, () => true));
}

/**
 * Returns the first of the attempts' outcomes, or undefined after PROBE_DELAY_MS.
 * @param {Iterable<Promise<Outcome>>} attempts @returns {Promise<Outcome|undefined>}
 */
function waitForOutcome(attempts) {
  /** @type {NodeJS.Timeout} */
  let timer;
  const timeout = new Promise((resolve) => (timer = setTimeout(resolve, PROBE_DELAY_MS)));
  return Promise.race([...attempts, timeout]).finally(() => clearTimeout(timer));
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
   * @param {string|number|bigint|Date} shardKey @param {(client: Client) => Promise<Result>} body @returns {Promise<Result>}
   */
  async runTransaction(shardKey, body) {
    if (shardKey === null || shardKey === undefined) throw new TypeError(`shardKey is ${shardKey}`);
    const key = shardKey instanceof Date ? shardKey : String(shardKey);
    const client = await this.#beginOnWriteSide(key, performance.now() + this.timeoutMs);
    let result;
    try {
      result = await body(client);
      // COMMIT of a failed transaction raises no error.
      if ((await client.query("COMMIT")).command !== "COMMIT") throw new Error("the transaction was rolled back");
    } catch (error) {
      await rollBackAndRelease(client);
      throw error;
    }
    releaseClient(client, false);
    return result;
  }

  /** @param {Key} key @param {number} deadline @returns {Promise<Client>} */
  async #beginOnWriteSide(key, deadline) {
    const keyText = String(key);
    const shard = computeShard(keyText, this.shards.length);
    let isOnShard = this.isOnShard[shard];
    let sideErrorCount = 0;
    /** @type {Map<boolean, Promise<Outcome>>} The attempts in progress, by isOnShard. */
    const attempts = new Map();
    try {
      for (let delayMs = 1; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
        isOnShard ||= this.source === null;
        if (!attempts.has(isOnShard)) attempts.set(isOnShard, this.#beginOnSide(shard, isOnShard, key));
        const outcome = await waitForOutcome(attempts.values());
        if (outcome === undefined) {
          if (performance.now() > deadline) throw new Error(`no write side responded within ${this.timeoutMs} ms`);
          isOnShard = !isOnShard;
          continue;
        }
        const { client, normalized = keyText, error } = outcome;
        isOnShard = outcome.isOnShard;
        if (normalized !== keyText) return this.#beginOnWriteSide(normalized, deadline);
        attempts.delete(isOnShard);
        if (client) {
          this.isOnShard[shard] = isOnShard;
          return client;
        }
        const isWrongSide = error.code === WRONG_SIDE || (error.code === UNDEFINED_SCHEMA && isOnShard);
        const isSideError = !RETRIED_CODES.includes(error.code);
        if (error.code === UNDEFINED_SCHEMA) this.isInstalled = false;
        // A failed probe must not end the wait for a slow write side.
        sideErrorCount += Number(isSideError && attempts.size === 0);
        if (sideErrorCount === MAX_SIDE_ERROR_COUNT || performance.now() > deadline) throw error;
        if (isWrongSide || isSideError) isOnShard = !isOnShard;
        await sleep(delayMs);
      }
    } finally {
      for (const attempt of attempts.values()) attempt.then(({ client }) => client && rollBackAndRelease(client));
    }
  }

  /** @param {number} shard @param {boolean} isOnShard @param {Key} key @returns {Promise<Outcome>} */
  async #beginOnSide(shard, isOnShard, key) {
    const side = isOnShard || this.source === null ? this.shards[shard] : this.source;
    let client;
    try {
      client = (await side.pool.connect()).on("error", ignoreError);
      await client.query("BEGIN");
      return { isOnShard, client, normalized: await this.#checkSide(client, side, key) };
    } catch (error) {
      if (client) await rollBackAndRelease(client);
      return { isOnShard, error };
    }
  }

  /**
   * Returns the key's own text. If that is String(key), no handoff of its shard overlaps the transaction.
   * @param {Client} client @param {Table} side @param {Key} key @returns {Promise<string>}
   */
  async #checkSide(client, side, key) {
    const metadata = getMetadataSchema(side.schema ?? "public", this.tableName);
    if (side === this.source && !this.isInstalled) {
      // Before start and after abort the source has no metadata, and is the write side.
      const { rows } = await client.query(INSTALLATION_QUERY, [metadata, side.schema ?? "public", this.tableName]);
      if (rows[0].is_member) throw new Error(`table ${this.tableName} belongs to another table's group, expected the group's main table`);
      if (!rows[0].is_installed) return String(key);
      this.isInstalled = true;
    }
    const query = `SELECT key, CASE WHEN key = $2 THEN ${metadata}.check_key(key) END FROM ${metadata}.normalize_key($1) key`;
    return (await client.query(query, [key, String(key)])).rows[0].key;
  }
}
