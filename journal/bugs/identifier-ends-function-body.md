# A name with `$body$` ended a function body

- **Found by:** a model that tested access and input.
- **Symptom:** `start` failed with a syntax error, and the rest of the name ran as SQL.
- **Cause:** Quoted names were placed inside the scripts' fixed dollar quote.
- **Fix:** `chooseBodyTag` picks a dollar quote that no substituted text contains.
- **Test:** `TestNameWithTheScriptsDollarQuoteStaysAName`.
- **Cost:** None.
