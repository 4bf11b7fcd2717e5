// @ts-check
// The page's scripts are concatenated into one module. Text from the cluster
// enters the document only as text nodes and attribute values.

const TOKEN_KEY = "tablesplit.token";
const REQUEST_TIMEOUT_MS = 15000;

/** A response with an error status. */
class APIError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Returns the body of a GET, or of a POST if body is given.
 * @param {string} path @param {object} [body] @returns {Promise<string>}
 */
async function requestText(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const text = await response.text();
  if (!response.ok) {
    const isJSON = response.headers.get("Content-Type") === "application/json";
    throw new APIError(response.status, isJSON ? JSON.parse(text).error : `HTTP ${response.status}`);
  }
  return text;
}

/** @param {string} id @returns {HTMLElement} */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Partial<HTMLElementTagNameMap[Tag]>} properties @param {...(Node|string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {(Node|string)[]} cells @param {"td"|"th"} [tag] @returns {HTMLElement} */
function createRow(cells, tag = "td") {
  return createElement("tr", {}, ...cells.map((cell) => createElement(tag, typeof cell === "string" ? { title: cell } : {}, cell)));
}

/** @param {string} id @param {string} text */
function setText(id, text) {
  const element = getElement(id);
  // Replacing equal text would drop the operator's selection.
  if (element.textContent !== text) element.textContent = text;
}

/** @param {number} value @returns {string} */
function formatCount(value) {
  return Math.round(value).toLocaleString("en-US");
}

/** @param {number} seconds @returns {string} */
function formatSeconds(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Formats the local time of day. @param {string|number} time @returns {string} */
function formatTimeOfDay(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** Formats the local date, time and zone. The locale gives ISO 8601 dates. @param {string|number} time @returns {string} */
function formatTime(time) {
  return new Date(time).toLocaleString("sv-SE", { timeZoneName: "short" });
}
