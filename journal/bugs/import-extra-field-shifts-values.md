# Import saved a row with a surplus field in shifted columns

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** `2,7,1,234.50,Borealis,` was saved with the weight 1 and the consignee `234.50`.
- **Cause:** Any empty field after the last column was accepted, and an optional last column is usually empty.
- **Fix:** A row that is wider than the narrowest of the first 256 KiB is refused if its last value also fits an earlier
  column. Where all rows are too wide, one that looks split, as `1,234.50` or `Smith, John`, is refused.
- **Test:** `TestRowWithASurplusEmptyFieldIsRefused`, `TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved`.
- **Cost:** A separator at the end of only some rows can be refused.

Left: if every row has a value such as `Smith,John` and an empty last column, the file equals one with a separator after
each row. It is imported as that, with a note.

A model that reviewed the first version found that it refused ordinary files: a repeated header counted as a narrow row,
and a row as wide as the header could be too wide. `TestInputWithOneReadingNeedsNoOption` has both.
