# `import` applied a file's rows out of order

Found by a model that tested the connectors (`import-reorders-rows`). Running balances and serial numbers were wrong.

**Cause.** A batch ran as one statement for its updates, and one for each set of omitted columns among its inserts.

**Fix.** If the user's code or a sequence can show the order, only consecutive rows of one kind share a statement. With
user code each update has its own, because the user's planner settings allow a join that reorders them.

**Cost.** Up to two statements per row, in one pipeline. **Test.** `TestBatchIsAppliedInItsOrder`.
