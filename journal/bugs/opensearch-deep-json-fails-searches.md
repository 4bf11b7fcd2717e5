# Deep JSON from PostgreSQL failed OpenSearch searches

- **Found by:** a model that tested the connectors.
- **Symptom:** Each search whose hits had a JSON value nested deeper than the row API allows failed.
- **Cause:** The stored text went through the validation for new input.
- **Fix:** Stored JSON and strings are taken as they are.
- **Test:** `TestSearchReturnsJSONThatOnlyPostgreSQLAccepts`. The script that first showed it was lost, and was not
  rerun.
- **Cost:** None.
