// @ts-check

const REFRESH_INTERVAL_MS = 1000;
const STALE_AFTER_MS = 4000;
/** The key in sessionStorage that carries the refusal of a token across a reload. */
const REFUSAL_KEY = "tablesplit.refusal";

let shownSchemaText = "";
let refreshTimer = 0;

/** @param {string} message An empty message hides the banner. */
function showConnectionError(message) {
  setText("connection-error", message);
  getElement("connection-error").hidden = message === "";
  getElement("dashboard").classList.toggle("stale", message !== "");
  if (message === "") return;
  // These would be claims about the present.
  setText("cluster-detail", "The nodes are unknown while the status is not current.");
  for (const id of ["cutover", "rollback"]) renderVerdict(id, "Unknown", "", "");
}

/** @param {boolean} isSignedIn */
function selectView(isSignedIn) {
  for (const id of ["dashboard", "phase", "sign-out"]) getElement(id).hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
}

/** Shows the current status and schedules the next refresh, until the token is removed or refused. */
async function refreshStatus() {
  if (sessionStorage.getItem(TOKEN_KEY) === null) {
    showConnectionError(sessionStorage.getItem(REFUSAL_KEY) ?? "");
    sessionStorage.removeItem(REFUSAL_KEY);
    selectView(false);
    return;
  }
  let delayCause = "the gateway does not answer";
  const staleTimer = setTimeout(() => {
    // The error of the previous refresh is more specific.
    if (getElement("connection-error").hidden) showConnectionError(`The status is not current: ${delayCause}.`);
  }, STALE_AFTER_MS);
  try {
    const schemaText = await requestText("v1/schema");
    delayCause = "the gateway is waiting for a splitter or a store";
    if (schemaText !== shownSchemaText) {
      const schema = /** @type {Schema} */ (JSON.parse(schemaText));
      setText("hot-keys-title", `Hottest ${schema.shard_key} values, by share of writes`);
      buildSearchForm(schema);
      shownSchemaText = schemaText;
    }
    renderStatus(JSON.parse(await requestText("v1/status")));
    selectView(true);
    showConnectionError("");
  } catch (error) {
    if (error instanceof APIError && error.status === 401) {
      sessionStorage.removeItem(TOKEN_KEY);
      sessionStorage.setItem(REFUSAL_KEY, "The token was refused.");
      // A reload removes everything that the token has read.
      if (shownSchemaText === "") refreshStatus();
      else location.reload();
      return;
    }
    const cause = error instanceof APIError ? error.message : delayCause;
    showConnectionError(`The status is not current: ${cause}. Retrying.`);
  } finally {
    clearTimeout(staleTimer);
  }
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  // A header value must be Latin-1, and a token is ASCII.
  sessionStorage.setItem(TOKEN_KEY, input.value.trim().replace(/[^ -~]/g, "?"));
  input.value = "";
  showConnectionError("");
  refreshStatus();
};

getElement("sign-out").onclick = () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
};

refreshStatus();
