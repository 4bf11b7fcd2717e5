// @ts-check

/**
 * @typedef {{name: string, type: string, search?: string[]}} Column
 * @typedef {{columns: Column[], shard_key: string}} Schema
 * @typedef {{filter: Record<string, any>, sort: string, limit: number, facets: string[], cursor: ?string}} Query
 * @typedef {object} SearchResult See parseExactJSON.
 * @property {ExactNumber} total
 * @property {{row: Record<string, unknown>, version: string}[]} hits
 * @property {Record<string, {value: unknown, count: ExactNumber}[]>} facets
 * @property {?string} cursor
 * @property {boolean} complete
 * @property {ExactNumber} [lag_seconds]
 */

const PAGE_SIZE = 20;
const MAX_FACET_COUNT = 16;
const MAX_SHOWN_FACET_VALUES = 6;

/** The inputs of each search mode, as [operator, label suffix]. @type {Record<string, string[][]>} */
const INPUTS_BY_MODE = {
  equality: [["", ""]],
  prefix: [["prefix", " prefix"]],
  match: [["match", " has words"]],
  range: [["gte", " ≥"], ["lte", " ≤"]],
};

/** The query whose result is awaited or shown. @type {?Query} */
let currentQuery = null;
/** @type {Set<string>} */
let jsonColumnNames = new Set();

/** A JSON number as it was written, because a double cannot hold an int64 or a decimal. */
class ExactNumber {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  toString() {
    return this.text;
  }
}

/** Parses JSON with every number as an ExactNumber. @param {string} text @returns {any} */
function parseExactJSON(text) {
  /** @type {ExactNumber[]} */
  const numbers = [];
  const indexed = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) =>
    (token[0] === '"' ? token : String(numbers.push(new ExactNumber(token)) - 1)));
  return JSON.parse(indexed, (_, value) => (typeof value === "number" ? numbers[value] : value));
}

/** The inverse of parseExactJSON. @param {unknown} value @returns {string} */
function formatExactJSON(value) {
  if (value instanceof ExactNumber) return value.text;
  if (Array.isArray(value)) return `[${value.map(formatExactJSON).join()}]`;
  if (value === null || typeof value !== "object") return JSON.stringify(value);
  return `{${Object.entries(value).map(([name, member]) => `${JSON.stringify(name)}:${formatExactJSON(member)}`).join()}}`;
}

/** Makes a date in a timestamp column stand for that whole day. @param {Column} column @param {string} operator @param {string} text @returns {string|object} */
function buildCondition(column, operator, text) {
  if (column.type !== "timestamp" || operator === "gte" || !/^\d{4}-\d\d-\d\d$/.test(text)) return operator === "" ? text : { [operator]: text };
  const lte = `${text}T23:59:59.999999999Z`;
  return operator === "" ? { gte: text, lte } : { lte };
}

/** @param {Schema} schema */
function buildSearchForm(schema) {
  const listColumns = (/** @type {string} */ mode) => schema.columns.filter((column) => column.search?.includes(mode)).map((column) => column.name);
  jsonColumnNames = new Set(schema.columns.filter((column) => column.type === "json").map((column) => column.name));
  const fields = schema.columns.flatMap((column) => (column.search ?? []).flatMap((mode) => INPUTS_BY_MODE[mode] ?? []).map(([operator, suffix]) => ({
    column, operator, label: column.name + suffix,
    input: createElement("input", { name: column.name + suffix, placeholder: { timestamp: "YYYY-MM-DD in UTC", date: "YYYY-MM-DD" }[column.type] ?? "" }),
  })));
  const sort = createElement("select", { name: "sort" }, new Option("key", ""),
    ...listColumns("sort").flatMap((name) => [new Option(`${name} ↑`, name), new Option(`${name} ↓`, `-${name}`)]));
  getElement("filters").replaceChildren(...fields.map((field) => createElement("label", {}, field.label, field.input)), createElement("label", {}, "sort by", sort));

  getElement("search").onreset = () => {
    currentQuery = null;
    clearSearchResult("", "");
  };
  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    const filter = Object.create(null);
    const filled = fields.filter((field) => field.input.value !== "");
    for (const { column, operator, input } of filled) {
      if (operator === "" && filled.some((other) => other.column === column && other.operator !== "")) {
        currentQuery = null;
        clearSearchResult(`Fill in either an exact ${column.name} or its other conditions.`, "bad");
        return;
      }
      const condition = buildCondition(column, operator, input.value);
      filter[column.name] = typeof condition === "string" ? condition : { ...filter[column.name], ...condition };
    }
    runSearch({ filter, sort: sort.value, limit: PAGE_SIZE, facets: listColumns("facet").slice(0, MAX_FACET_COUNT), cursor: null }, []);
  };
}

/** @param {Query} query @param {(?string)[]} earlierCursors The cursors of the pages before this one. */
async function runSearch(query, earlierCursors) {
  currentQuery = query;
  clearSearchResult("Searching…", "muted");
  try {
    const result = parseExactJSON(await requestText("v1/search", query));
    if (currentQuery === query) renderSearchResult(query, result, earlierCursors);
  } catch (error) {
    if (currentQuery !== query) return;
    // A facet with too many distinct values is refused, which need not hide the rows.
    if (error instanceof APIError && error.status === 413 && query.facets.length > 0) await runSearch({ ...query, facets: [] }, earlierCursors);
    else clearSearchResult(/** @type {Error} */ (error).message, "bad");
  }
}

/** @param {string} message @param {string} className */
function clearSearchResult(message, className) {
  setText("search-summary", message);
  getElement("search-summary").className = className;
  getElement("facets").replaceChildren();
  getElement("hits").replaceChildren();
  getElement("pages").hidden = true;
}

/** @param {string} columnName @param {unknown} value @returns {Node|string} */
function formatCell(columnName, value) {
  if (value === null) return createElement("i", { className: "muted" }, "null");
  return jsonColumnNames.has(columnName) ? formatExactJSON(value) : String(value);
}

/** @param {string} name @param {SearchResult["facets"][string]} counts @returns {HTMLElement} */
function createFacet(name, counts) {
  const shown = counts.slice(0, MAX_SHOWN_FACET_VALUES).flatMap(({ value, count }) => [" · ", formatCell(name, value), ` (${formatCount(Number(count))})`]);
  const omittedCount = counts.length - MAX_SHOWN_FACET_VALUES;
  return createElement("p", {}, createElement("b", {}, name), ...shown, omittedCount > 0 ? ` · and ${formatCount(omittedCount)} more` : "");
}

/** @param {Query} query @param {SearchResult} result @param {(?string)[]} earlierCursors */
function renderSearchResult(query, result, earlierCursors) {
  const [total, lagSeconds] = [Number(result.total), Number(result.lag_seconds)];
  let summary = `${formatCount(total)} matching ${total === 1 ? "row" : "rows"}.`;
  if (!result.complete) summary += " The index is not complete yet, so rows may be missing.";
  if (lagSeconds > LAG_CRITICAL_SECONDS) summary += ` The index lags by ${formatSeconds(lagSeconds)}.`;
  clearSearchResult(summary, "");
  getElement("facets").append(...Object.entries(result.facets).filter(([, counts]) => counts.length > 0).map(([name, counts]) => createFacet(name, counts)));
  const header = result.hits.slice(0, 1).map((hit) => createRow([...Object.keys(hit.row), "version"], "th"));
  const rows = result.hits.map((hit) => createRow([...Object.entries(hit.row).map(([name, value]) => formatCell(name, value)), hit.version]));
  getElement("hits").append(...header, ...rows);
  getElement("hits").parentElement?.scrollTo(0, 0);

  const skippedCount = earlierCursors.length * PAGE_SIZE;
  setText("page-position", `Rows ${formatCount(skippedCount + Math.min(1, rows.length))} to ${formatCount(skippedCount + rows.length)}`);
  getElement("pages").hidden = skippedCount === 0 && result.cursor === null;
  getElement("previous-page").hidden = skippedCount === 0;
  getElement("previous-page").onclick = () => runSearch({ ...query, cursor: earlierCursors.at(-1) ?? null }, earlierCursors.slice(0, -1));
  getElement("next-page").hidden = result.cursor === null;
  getElement("next-page").onclick = () => runSearch({ ...query, cursor: result.cursor }, [...earlierCursors, query.cursor]);
  getElement("pages").scrollIntoView({ block: "nearest" });
}
