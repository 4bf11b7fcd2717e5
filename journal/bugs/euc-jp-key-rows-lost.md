# Rows with a key that does not survive the conversion were not copied

Found by a model that built cases from public bug reports of other tools. Under `EUC_JP`, the copy and `verify` both
skipped 200 of 200,000 rows, because the key directory takes a row that its lookup misses for a deleted one. It has the
cause and the fix of [the changed values](euc-jp-values-change.md).

The directory's build now also looks up every row by its encoded key, and stops if one is missing. That covers an index
that a collation update has damaged (`TestScanFailsIfTheIndexMissesARow`), and costs a table scan with a lookup per row
for each build. The same review found that the key of a time in the last years of the range was computed one second too
high (`TestKeyAtTheEndOfTheTimestampRangeIsCopied`).
