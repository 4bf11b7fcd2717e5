# A PUT lost a race with a plain insert

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** A PUT got 400 for a duplicate of its own key.
- **Cause:** After three unique violations, the violation counted as final.
- **Fix:** It is final only if a row with another key conflicts, or after 50 rounds.
- **Test:** `TestPutOutlastsRacesWithPlainInserts`.
- **Cost:** Three more queries for an insert that violates a unique constraint.
