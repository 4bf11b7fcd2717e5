# `12,50` was stored in a `money` column as 1250.00

- **Found by:** a model that tested plain SQL and import on PostgreSQL.
- **Symptom:** `import --decimal-mark comma` and a PUT both succeeded, also for `money[]`.
- **Cause:** PostgreSQL skips the group separator wherever it is, and the row API compared only the digits.
- **Fix:** The row API refuses a last separator that is neither the server's decimal mark nor can end a group. `1,250` can
  be either, so import refuses it if `--decimal-mark` differs from the server's, or is absent and so is a currency symbol.
- **Test:** `TestImportReadsNestedTimesAndMoneyExactlyOrRefusesThem`.
- **Cost:** Two regular expressions on the server for each amount.
