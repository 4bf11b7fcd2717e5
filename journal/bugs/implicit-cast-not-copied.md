# The shards got a type without its casts

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** An insert with a `varchar` parameter for an enum column failed after the cutover.
- **Cause:** The blueprint had only what the table depends on. A cast or an operator depends on the type instead.
- **Fix:** `visitTypeExtras` adds the user's casts and operators among the columns' types and the built-in ones, with
  their functions.
- **Test:** `TestShardsGetTheCastsAndOperatorsOfTheTablesTypes`.
- **Cost:** One catalog query. An operator's planner hints are not copied.
