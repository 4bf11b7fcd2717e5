// @ts-check

const REFRESH_INTERVAL_MS = 1000;
/** A status that waits for an unreachable node takes up to 3 s. */
const STALE_AFTER_MS = 4000;

let hasSchema = false;
let refreshTimer = 0;

/** @param {string} message An empty message hides the banner. */
function showConnectionError(message) {
  setText("connection-error", message);
  getElement("connection-error").hidden = message === "";
  getElement("dashboard").classList.toggle("stale", message !== "");
}

/** @param {boolean} isSignedIn */
function selectView(isSignedIn) {
  for (const id of ["dashboard", "phase", "sign-out"]) getElement(id).hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
}

/** Shows the current status and schedules the next refresh, until the token is removed or refused. */
async function refreshStatus() {
  if (sessionStorage.getItem(TOKEN_KEY) === null) {
    selectView(false);
    return;
  }
  const staleTimer = setTimeout(showConnectionError, STALE_AFTER_MS, "The status is not current: the gateway does not answer.");
  try {
    if (!hasSchema) {
      const schema = /** @type {Schema} */ (JSON.parse(await requestText("v1/schema")));
      setText("hot-keys-title", `Hottest ${schema.shard_key} values, by share of writes`);
      buildSearchForm(schema);
      hasSchema = true;
    }
    renderStatus(JSON.parse(await requestText("v1/status")));
    selectView(true);
    showConnectionError("");
  } catch (error) {
    if (error instanceof APIError && error.status === 401) {
      sessionStorage.removeItem(TOKEN_KEY);
      showConnectionError("The token was refused.");
      selectView(false);
      return;
    }
    showConnectionError(`The status is not current: ${/** @type {Error} */ (error).message}. Retrying.`);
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
  refreshStatus();
};

getElement("sign-out").onclick = () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
};

refreshStatus();
