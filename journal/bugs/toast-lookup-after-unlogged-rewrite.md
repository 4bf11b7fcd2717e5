# An update never reached the index if an older transaction then rewrote its row

A lead of the model that tested the core, which the test then confirmed. An update lacks its unchanged TOAST values, so the
reader looks them up. It took a row with a lower xmin than the update's for a later change, which the log would deliver.
A rewrite of the table, or the move of a row out of a default partition, logs none.

**Fix.** Only other values prove a later change. Otherwise the record is provisional until the log reaches the lookup.

**Cost.** Such a lookup makes the reader ask for `REPLICA IDENTITY FULL`.
**Test.** `TestUpdateGetsItsTOASTValuesFromARowThatAnOlderTransactionRewrote`.
