// @ts-check

/**
 * @typedef {{name: string, type: string, search?: string[]}} Column
 * @typedef {{columns: Column[], shard_key: string}} Schema
 * @typedef {{filter: Record<string, any>, sort: string, limit: number, facets: string[], cursor: ?string}} Query
 * @typedef {object} SearchResult See parseExactJSON.
 * @property {RawJSON} total
 * @property {{row: Record<string, ?RawJSON>, version: string}[]} hits
 * @property {Record<string, {value: ?RawJSON, count: RawJSON}[]>} facets
 * @property {?string} cursor
 * @property {boolean} complete
 * @property {RawJSON} [lag_seconds]
 * @property {string[]} [facetErrors] Why a facet is missing. requestSearch adds it.
 */

const PAGE_SIZE = 20;
const MAX_FACET_COUNT = 16;
const MAX_SHOWN_FACET_VALUES = 6;
/** The number of objects and arrays around a cell or a facet value in a search result. */
const CELL_DEPTH = 4;
const DATE_PATTERN = /^\d{4}-\d\d-\d\d$/;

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

/** A JSON value as it was written. A double cannot hold an int64 or a decimal, and a json column is compared as text. */
class RawJSON {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  toString() {
    return this.text;
  }
}

/** Parses a search result with every number, cell and facet value as RawJSON. @param {string} text @returns {any} */
function parseExactJSON(text) {
  /** @type {RawJSON[]} */
  const values = [];
  let [indexed, depth, valueStart] = ["", 0, 0];
  for (const { 0: token, index } of text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*":?|[\w.+-]+|\S/g)) {
    if (depth <= CELL_DEPTH) valueStart = index;
    if (token === "}" || token === "]") depth--;
    const isOpening = token === "{" || token === "[";
    const endsCell = depth === CELL_DEPTH && !isOpening && token !== "," && token !== "null" && !token.endsWith(":");
    if (endsCell || (depth < CELL_DEPTH && /^-?\d/.test(token))) indexed += values.push(new RawJSON(text.slice(valueStart, index + token.length))) - 1;
    else if (depth < CELL_DEPTH || (depth === CELL_DEPTH && !isOpening)) indexed += token;
    if (isOpening) depth++;
  }
  return JSON.parse(indexed, (_, value) => (typeof value === "number" ? values[value] : value));
}

/** Returns the filter value for a json column. Text that is not JSON stands for a string. @param {string} text @returns {string|object[]} */
function buildJSONCondition(text) {
  try {
    JSON.parse(text);
    return [{ $json: text }];
  } catch {
    return text;
  }
}

/** Makes a date in a timestamp column stand for that whole day. @param {Column} column @param {string} operator @param {string} text @returns {string|object} */
function buildCondition(column, operator, text) {
  if (column.type === "json") return buildJSONCondition(text);
  if (column.type !== "timestamp" || operator === "gte" || !DATE_PATTERN.test(text)) return operator === "" ? text : { [operator]: text };
  const lte = `${text}T23:59:59.999999999Z`;
  return operator === "" ? { gte: text, lte } : { lte };
}

/** Reports whether the index cannot find a whole day of the column. @param {Column} column @returns {boolean} */
function needsExactTime(column) {
  return column.type === "timestamp" && !column.search?.includes("range");
}

/** @param {Column} column @returns {string} */
function getPlaceholder(column) {
  if (needsExactTime(column)) return "YYYY-MM-DDThh:mm:ssZ";
  return { timestamp: "YYYY-MM-DD in UTC", date: "YYYY-MM-DD", json: "exact JSON text" }[column.type] ?? "";
}

/** Keeps what was typed for an earlier schema, and drops that one's result. @param {Schema} schema */
function buildSearchForm(schema) {
  const typed = new FormData(/** @type {HTMLFormElement} */ (getElement("search")));
  if (currentQuery !== null) clearSearchResult("The schema has changed. Search again.", "muted");
  currentQuery = null;
  const listColumns = (/** @type {string} */ mode) => schema.columns.filter((column) => column.search?.includes(mode)).map((column) => column.name);
  jsonColumnNames = new Set(schema.columns.filter((column) => column.type === "json").map((column) => column.name));
  const fields = schema.columns.flatMap((column) => (column.search ?? []).flatMap((mode) => INPUTS_BY_MODE[mode] ?? []).map(([operator, suffix]) => ({
    column, operator, label: column.name + suffix,
    input: createElement("input", { name: column.name + suffix, placeholder: getPlaceholder(column), value: String(typed.get(column.name + suffix) ?? "") }),
  })));
  const sort = createElement("select", { name: "sort" }, new Option("key", ""),
    ...listColumns("sort").flatMap((name) => [new Option(`${name} ↑`, name), new Option(`${name} ↓`, `-${name}`)]));
  sort.selectedIndex = Math.max(0, [...sort.options].findIndex((option) => option.value === typed.getAll("sort").at(-1)));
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
      let mistake = "";
      if (operator === "" && filled.some((other) => other.column === column && other.operator !== "")) {
        mistake = `Fill in either an exact ${column.name} or its other conditions.`;
      } else if (needsExactTime(column) && DATE_PATTERN.test(input.value)) {
        mistake = `${column.name} needs a time too, as in ${input.value}T14:05:00Z. A whole day needs the search mode range.`;
      }
      if (mistake !== "") {
        currentQuery = null;
        clearSearchResult(mistake, "bad");
        return;
      }
      const condition = buildCondition(column, operator, input.value);
      filter[column.name] = typeof condition === "string" || Array.isArray(condition) ? condition : { ...filter[column.name], ...condition };
    }
    runSearch({ filter, sort: sort.value, limit: PAGE_SIZE, facets: listColumns("facet").slice(0, MAX_FACET_COUNT), cursor: null }, []);
  };
}

/** A facet with too many values is refused, which hides neither the rows nor the other facets. @param {Query} query @returns {Promise<SearchResult>} */
async function requestSearch(query) {
  try {
    return parseExactJSON(await requestText("v1/search", query));
  } catch (error) {
    if (!(error instanceof APIError) || error.status !== 413 || query.facets.length === 0) throw error;
  }
  const result = await requestSearch({ ...query, facets: [] });
  result.facetErrors = [];
  for (const name of query.facets) {
    try {
      Object.assign(result.facets, parseExactJSON(await requestText("v1/search", { ...query, limit: 0, facets: [name] })).facets);
    } catch (error) {
      result.facetErrors.push(/** @type {Error} */ (error).message);
    }
  }
  return result;
}

/** @param {Query} query @param {(?string)[]} earlierCursors The cursors of the pages before this one. */
async function runSearch(query, earlierCursors) {
  currentQuery = query;
  clearSearchResult("Searching…", "muted");
  try {
    const result = await requestSearch(query);
    if (currentQuery === query) renderSearchResult(query, result, earlierCursors);
  } catch (error) {
    if (currentQuery === query) clearSearchResult(/** @type {Error} */ (error).message, "bad");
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

/** @param {string} columnName @param {?RawJSON} value @returns {Node|string} */
function formatCell(columnName, value) {
  if (value === null) return createElement("i", { className: "muted" }, "null");
  const parsed = JSON.parse(value.text);
  if (!jsonColumnNames.has(columnName)) return typeof parsed === "string" ? parsed : value.text;
  return typeof parsed.$json === "string" && Object.keys(parsed).length === 1 ? parsed.$json : value.text;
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
  getElement("facets").append(...(result.facetErrors ?? []).map((message) => createElement("p", { className: "bad" }, message)));
  const header = result.hits.slice(0, 1).map((hit) => createRow([...Object.keys(hit.row), "version"], "th"));
  const rows = result.hits.map((hit) => createRow([...Object.entries(hit.row).map(([name, value]) => formatCell(name, value)), hit.version ?? ""]));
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
