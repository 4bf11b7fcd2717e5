// @ts-check

/**
 * @typedef {{name: string, type: string, search?: string[]}} Column
 * @typedef {{columns: Column[], shard_key: string}} Schema
 * @typedef {{filter: Record<string, any>, sort: string, limit: number, facets: string[], cursor: ?string}} Query
 * @typedef {object} SearchResult Its numbers are strings; see parseExactJSON.
 * @property {string} total
 * @property {{row: Record<string, unknown>, version: string}[]} hits
 * @property {Record<string, {value: unknown, count: string}[]>} facets
 * @property {?string} cursor
 * @property {boolean} complete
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

/** Parses JSON with every number as a string, because a double cannot hold an int64. @param {string} text @returns {any} */
function parseExactJSON(text) {
  return JSON.parse(text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) => (token[0] === '"' ? token : `"${token}"`)));
}

/** @param {Schema} schema */
function buildSearchForm(schema) {
  const listColumns = (/** @type {string} */ mode) => schema.columns.filter((column) => column.search?.includes(mode)).map((column) => column.name);
  const fields = schema.columns.flatMap((column) => (column.search ?? []).flatMap((mode) => INPUTS_BY_MODE[mode] ?? []).map(([operator, suffix]) => ({
    column: column.name, operator, label: column.name + suffix,
    input: createElement("input", { name: column.name + suffix, placeholder: ["timestamp", "date"].includes(column.type) ? "YYYY-MM-DD" : "" }),
  })));
  const sort = createElement("select", { name: "sort" }, new Option("key", ""),
    ...listColumns("sort").flatMap((name) => [new Option(`${name} ↑`, name), new Option(`${name} ↓`, `-${name}`)]));
  getElement("filters").replaceChildren(...fields.map((field) => createElement("label", {}, field.label, field.input)), createElement("label", {}, "sort by", sort));

  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    const filter = Object.create(null);
    for (const { column, operator, input } of fields.filter((field) => field.input.value !== "")) {
      if (column in filter && (operator === "" || typeof filter[column] === "string")) {
        currentQuery = null;
        showSearchError(`Fill in either an exact ${column} or its other conditions.`);
        return;
      }
      filter[column] = operator === "" ? input.value : { ...filter[column], [operator]: input.value };
    }
    runSearch({ filter, sort: sort.value, limit: PAGE_SIZE, facets: listColumns("facet").slice(0, MAX_FACET_COUNT), cursor: null });
  };
}

/** @param {Query} query */
async function runSearch(query) {
  currentQuery = query;
  try {
    const result = parseExactJSON(await requestText("v1/search", query));
    if (currentQuery === query) renderSearchResult(query, result);
  } catch (error) {
    if (currentQuery !== query) return;
    // A facet with too many distinct values is refused, which need not hide the rows.
    if (error instanceof APIError && error.status === 413 && query.facets.length > 0) await runSearch({ ...query, facets: [] });
    else showSearchError(/** @type {Error} */ (error).message);
  }
}

/** @param {string} message */
function showSearchError(message) {
  setText("search-summary", message);
  getElement("search-summary").className = "bad";
  getElement("facets").replaceChildren();
  getElement("hits").replaceChildren();
  getElement("next-page").hidden = true;
}

/** @param {unknown} value @returns {Node|string} */
function formatCell(value) {
  if (value === null) return createElement("i", { className: "muted" }, "null");
  return typeof value === "object" ? JSON.stringify(value) : String(value);
}

/** @param {Query} query @param {SearchResult} result */
function renderSearchResult(query, result) {
  const warning = result.complete ? "" : " The index is not complete yet, so rows may be missing.";
  setText("search-summary", `${formatCount(Number(result.total))} matching ${result.total === "1" ? "row" : "rows"}.${warning}`);
  getElement("search-summary").className = "";
  getElement("facets").replaceChildren(...Object.entries(result.facets).filter(([, counts]) => counts.length > 0).map(([name, counts]) =>
    createElement("p", {}, createElement("b", {}, name), ...counts.slice(0, MAX_SHOWN_FACET_VALUES).flatMap(({ value, count }) =>
      [" · ", formatCell(value), ` (${formatCount(Number(count))})`]))));
  const header = result.hits.slice(0, 1).map((hit) => createRow([...Object.keys(hit.row), "version"], "th"));
  getElement("hits").replaceChildren(...header, ...result.hits.map((hit) => createRow([...Object.values(hit.row).map(formatCell), hit.version])));
  getElement("next-page").hidden = result.cursor === null;
  getElement("next-page").onclick = () => runSearch({ ...query, cursor: result.cursor });
}
