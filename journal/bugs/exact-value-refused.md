# Two exact values were refused

- **Found by:** a model that reviewed the fixes of the row API.
- **Symptom:** The time `040506`, and a NULL in a `"char"[]`, got 400.
- **Cause:** The fix of [postgresql-alters-values](postgresql-alters-values.md) read them as a date and as text.
- **Fix:** Both forms pass the check.
- **Test:** `TestRowAPIRefusesAValueThatAnyTypeWouldAlter`.
