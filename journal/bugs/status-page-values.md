# The status page misread values and named wrong causes

- **Found by:** a model that used the page in a browser.
- **Symptom:** A filter on a `json` column found nothing, and JSON null was shown with its wrapper. The form kept the
  schema from before a migration. A date failed for a timestamp without `range`. One large facet hid all, and spaces in
  values were collapsed. A slow status was blamed on the gateway, unknown events read "No events yet", and a revoked
  token left its rows in the page.
- **Cause:** The page sent every filter as a string, formatted JSON anew, loaded the schema once and showed unknown
  state as empty.
- **Fix:** Cells and `json` filters keep their exact text. Each refresh reads the schema, which also shows that the
  gateway answers. After a 413 each facet is requested by itself, and a refusal is shown. A refused token reloads the
  page.
- **Test:** `TestStatusPageFollowsAMigrationAndShowsStoredValues`, `TestStatusPageNamesTheNodesThatDoNotAnswer`.
- **Cost:** One more request a second for each open page.
