# The export's formula guard missed `x;=1+1`

- **Found by:** a model that tested the clients and connectors, by reading.
- **Symptom:** A spreadsheet that splits at semicolons, the default in much of Europe, reads `1,"x;=1+1;"` as three
  cells, and the second is a formula. No spreadsheet was run.
- **Cause:** The export relied on the field's quotes, which count only at the start of a cell.
- **Fix:** It also guards a formula after a semicolon, tab or line end, and in JSON after a semicolon. Import removes
  those guards (`transfer/csv_formula.go`).
- **Rejected:** A `sep=,` line, which other readers take for the header. Quoting every field, after which the first
  closing quote still ends the protection.
- **Test:** `TestCSVGuardsFormulasInsideFieldsAndRoundTrips`.
- **Cost:** Without `--raw-text`, other programs see apostrophes inside such text, also before the items of a list with
  hyphens. Import removes the apostrophe of `x;'=1` from any CSV file, with a note.
