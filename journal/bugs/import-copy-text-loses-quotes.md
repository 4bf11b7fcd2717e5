# Import dropped quotes and merged rows of COPY's text

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 5 rows became 3 with exit status 0: a lone `"` joined lines, and `"Smith, John"` lost its quotes.
- **Cause:** A quoted field counted as CSV whenever a CSV writer would have had to quote it, even in a file with `\N`.
- **Fix:** In a file that can be a text format, a quoted field is an error that names `--escapes` if each of its lines
  is also a whole row as text. That includes the fields of ignored columns. `INTO OUTFILE ... ENCLOSED BY` below an
  unquoted header, which kept all its quotes, is refused unless the separator is a tab.
- **Test:** `TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved`, `TestInputWithOneReadingNeedsNoOption`.
- **Cost:** A file with tabs or bars that quotes text without need can require `--escapes none`. The tab-separated files
  of Excel do not.

Left: with commas and no `\N`, `"Rex"` is CSV. Refusing it would refuse most CSV files.
