// @ts-check

/**
 * The parts of GET /v1/status that the page shows. An empty list can be null.
 * @typedef {{shard: number, write_side: string, epoch: number, fenced: boolean, lag_seconds: number}} Shard
 * @typedef {{name: string, complete: boolean, paused: boolean, lag_seconds: number}} Sink
 * @typedef {{safe: boolean, reason?: string}} Safety
 * @typedef {{count: number, shapes: ?{statements: string[], share: number, reason: string, fix: string}[]}} QueryList
 * @typedef {object} Status
 * @property {string} time
 * @property {string} table
 * @property {string} phase
 * @property {string} next_step
 * @property {{complete: boolean, paused: boolean, fraction: number, copied_row_count: number, eta_seconds: number, rows_per_second: number, rows_per_second_limit: number}} copy
 * @property {number} writes_per_second
 * @property {number} max_lag_seconds
 * @property {?Shard[]} shards
 * @property {?Sink[]} sinks
 * @property {?{retention_margin_seconds: ?number}[]} logs
 * @property {?{name: string, alive: boolean}[]} nodes
 * @property {?{value: string, share: number}[]} hot_shard_keys
 * @property {?{time: string, passed: boolean, row_count: number, difference_count: number, first_difference?: string}} last_verify
 * @property {?{row_count: number}} verification
 * @property {Safety} cutover
 * @property {Safety} rollback
 * @property {{statements: QueryList, transactions: QueryList, unreachable_proxies?: string[]}} [queries]
 * @property {?string[]} problems
 * @property {?{time: string, principal: string, action: string, detail?: string}[]} events
 */

const LAG_WARNING_SECONDS = 1;
const LAG_CRITICAL_SECONDS = 5;
const MAX_LABELLED_SHARD_COUNT = 128;
const MAX_HOT_KEY_COUNT = 8;
const MIN_CHART_WINDOW_MS = 30000;
const MAX_CHART_WINDOW_MS = 600000;

/** The charts cover the time since the page was opened. @type {{time: number, writes: number, copy: number, lag: number}[]} */
let samples = [];

/** @param {Status} status */
function renderStatus(status) {
  document.title = `${status.phase} · ${status.table} · tablesplit`;
  setText("table", [status.table, ...(status.colocated_tables ?? []), ...(status.reference_tables ?? [])].join(", "));
  setText("phase", status.phase);
  setText("updated", `Updated ${formatTime(status.time)}`);
  renderNextStep(status.next_step);
  getElement("problems").hidden = !status.problems?.length;
  getElement("problems").replaceChildren(...(status.problems ?? []).map((problem) => createElement("li", {}, problem)));
  renderCopy(status);
  renderVerify(status);
  renderSafety("cutover", status.cutover);
  renderSafety("rollback", status.rollback);
  renderShards(status.shards ?? []);
  renderHotKeys(status.hot_shard_keys ?? [], status.writes_per_second);
  renderSinks(status);
  renderQueries(status);
  const events = (status.events ?? []).map((event) => createRow([formatTime(event.time), event.principal, event.action, event.detail ?? ""]));
  const noEventsText = status.nodes?.length ? "No events yet." : "The events are unknown while the controller does not answer.";
  getElement("events").replaceChildren(...(events.length ? events.reverse() : [createRow([noEventsText])]));

  const now = Date.now();
  samples = samples.filter((sample) => now - sample.time <= MAX_CHART_WINDOW_MS);
  samples.push({ time: now, writes: status.writes_per_second, copy: status.copy.rows_per_second, lag: status.max_lag_seconds });
  renderChart("writes", 10, formatCount);
  renderChart("copy", 10, formatCount);
  renderChart("lag", 0.1, formatSeconds);
  if (status.phase === "unknown" && status.max_lag_seconds === 0) setText("lag-value", "Unknown");
}

/** Shows the parts between backticks as commands. @param {string} text */
function renderNextStep(text) {
  const element = getElement("next-step");
  if (element.textContent === text.replaceAll("`", "")) return;
  element.replaceChildren(...text.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", {}, part) : part)));
}

/** @param {Status} status */
function renderCopy({ copy, phase }) {
  const fraction = copy.complete ? 1 : copy.fraction;
  let summary = `${Math.floor(fraction * 100)}%`;
  if (phase === "idle") summary = "Not started";
  else if (copy.complete) summary = "Complete";
  else if (phase === "unknown") summary = "Unknown";
  else if (copy.paused) summary += ", paused";
  else if (copy.eta_seconds > 0) summary += `, about ${formatSeconds(copy.eta_seconds)} left`;
  setText("copy-summary", summary);
  getElement("copy-progress").setAttribute("value", String(fraction));
  const throttle = copy.rows_per_second_limit > 0 ? `, throttled to ${formatCount(copy.rows_per_second_limit)} rows/s` : "";
  // The count of a complete copy is lost with the splitter that made it.
  const isCountUnknown = (copy.complete || phase === "unknown") && copy.copied_row_count === 0;
  setText("copy-detail", isCountUnknown ? "" : `${formatCount(copy.copied_row_count)} rows copied${throttle}`);
}

/** @param {string} id @param {string} text @param {string} className @param {string} detail */
function renderVerdict(id, text, className, detail) {
  setText(id, text);
  getElement(id).className = `figure ${className}`;
  setText(`${id}-detail`, detail);
}

/** @param {Status} status */
function renderVerify({ last_verify: verify, verification }) {
  if (verification) renderVerdict("verify", "Running", "", `${formatCount(verification.row_count)} rows`);
  else if (!verify) renderVerdict("verify", "None", "", "");
  else if (verify.passed) renderVerdict("verify", "Passed", "good", `${formatCount(verify.row_count)} rows at ${formatTime(verify.time)}`);
  else {
    const example = verify.first_difference ? `, such as ${verify.first_difference}` : "";
    renderVerdict("verify", "Failed", "bad", `${formatCount(verify.difference_count)} differences at ${formatTime(verify.time)}${example}`);
  }
}

/** @param {string} id @param {Safety} safety */
function renderSafety(id, safety) {
  renderVerdict(id, safety.safe ? "Safe now" : "Not now", safety.safe ? "good" : "", safety.reason ?? "");
}

/** @param {Shard[]} shards */
function renderShards(shards) {
  const map = getElement("shards");
  map.classList.toggle("dense", shards.length > MAX_LABELLED_SHARD_COUNT);
  map.replaceChildren(...shards.map((shard) => {
    const lag = formatSeconds(shard.lag_seconds);
    const title = `shard ${shard.shard}: write side ${shard.write_side}, epoch ${shard.epoch}, lag ${lag}${shard.fenced ? ", fenced" : ""}`;
    const cell = createElement("li", { className: `side-${shard.write_side}`, title, ariaLabel: title }, String(shard.shard), createElement("small", {}, lag));
    cell.classList.toggle("fenced", shard.fenced);
    cell.classList.toggle("lag-warning", shard.lag_seconds > LAG_WARNING_SECONDS);
    cell.classList.toggle("lag-critical", shard.lag_seconds > LAG_CRITICAL_SECONDS);
    return cell;
  }));
  for (const side of ["total", "shard"]) {
    setText(`${side}-count`, formatCount(shards.filter((shard) => shard.write_side === side).length));
  }
}

/** @param {{value: string, share: number}[]} hotKeys @param {number} writesPerSecond */
function renderHotKeys(hotKeys, writesPerSecond) {
  const max = Math.max(...hotKeys.map((key) => key.share));
  const rows = hotKeys.slice(0, MAX_HOT_KEY_COUNT).map((key) =>
    createRow([key.value, createElement("progress", { max, value: key.share }), `${(key.share * 100).toFixed(1)}%`]));
  const emptyText = writesPerSecond > 0 ? "The write side does not count its writes by key." : "No recent writes.";
  getElement("hot-keys").replaceChildren(...(rows.length ? rows : [createRow([emptyText])]));
}

/** @param {Status} status */
function renderQueries({ queries }) {
  getElement("queries-card").hidden = !queries;
  if (!queries) return;
  const createRows = (/** @type {QueryList} */ list, /** @type {string} */ unit) => (list.shapes ?? []).map((shape) =>
    createRow([`${(shape.share * 100).toFixed(2)}% of ${unit}`, shape.statements.join("; "), shape.reason, shape.fix]));
  const rows = [...createRows(queries.statements, "statements"), ...createRows(queries.transactions, "transactions")];
  getElement("queries").replaceChildren(...(rows.length ? rows : [createRow(["None."])]));
  const missing = queries.unreachable_proxies ? ` No answer from ${queries.unreachable_proxies.join(", ")}.` : "";
  setText("queries-detail", `The proxies have seen ${formatCount(queries.statements.count)} statements.${missing}`);
}

/** Shows one row for all shards, one for all search partitions, and one for each other sink. @param {Status} status */
function renderSinks(status) {
  const groups = Map.groupBy(status.sinks ?? [], (sink) => sink.name.replace(/^(shard|search)\/\d+$/, "$1/*"));
  getElement("sinks").replaceChildren(...[...groups].map(([name, sinks]) => createRow([
    name,
    `${sinks.filter((sink) => sink.complete).length} of ${sinks.length}`,
    String(sinks.filter((sink) => sink.paused).length),
    formatSeconds(Math.max(...sinks.map((sink) => sink.lag_seconds))),
  ])));
  const nodes = status.nodes ?? [];
  const margin = Math.min(...(status.logs ?? []).map((log) => log.retention_margin_seconds ?? Infinity));
  const retention = margin === Infinity ? "" : ` Retention margin ${formatSeconds(margin)}.`;
  const alive = `${nodes.filter((node) => node.alive).length} of ${nodes.length} nodes alive.`;
  setText("cluster-detail", (nodes.length > 0 ? alive : "The nodes are unknown while the controller does not answer.") + retention);
}

/** @param {string} tag @param {Record<string, string|number>} attributes @param {string} [text] @returns {SVGElement} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/**
 * Draws a series from zero to a round maximum of at least minScale.
 * @param {"writes"|"copy"|"lag"} series @param {number} minScale @param {(value: number) => string} format
 */
function renderChart(series, minScale, format) {
  const [left, right, top, bottom] = [52, 398, 8, 92];
  const last = samples[samples.length - 1];
  const windowMs = Math.max(MIN_CHART_WINDOW_MS, last.time - samples[0].time);
  const peak = Math.max(minScale, ...samples.map((sample) => sample[series]));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const scale = Math.ceil(peak / magnitude) * magnitude;
  const toY = (/** @type {number} */ value) => bottom - (value / scale) * (bottom - top);
  const points = samples.map((sample) => `${right - ((last.time - sample.time) / windowMs) * (right - left)},${toY(sample[series])}`);
  const chart = getElement(`${series}-chart`);
  chart.setAttribute("viewBox", "0 0 400 108");
  chart.replaceChildren(
    ...[0, scale / 2, scale].flatMap((value) => [
      createShape("line", { x1: left, x2: right, y1: toY(value), y2: toY(value) }),
      createShape("text", { x: left - 6, y: toY(value) + 3, "text-anchor": "end" }, format(value)),
    ]),
    createShape("text", { x: left, y: 106 }, formatTimeOfDay(last.time - windowMs)),
    createShape("text", { x: right, y: 106, "text-anchor": "end" }, formatTimeOfDay(last.time)),
    createShape("polyline", { points: points.join(" ") }),
  );
  setText(`${series}-value`, format(last[series]));
}
