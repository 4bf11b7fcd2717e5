# Two emptied tables erased the last copy of their rows

- **Found by:** a model that reviewed [the guard](empty-source-hosts-erase-shards.md) for other triggers.
- **Symptom:** With the source and shard nodes on empty disks, the total table served without rows, and the index was
  repaired to match.
- **Cause:** Two erased tables agree with each other, as those of a new cluster do. Nothing asked the sinks without a
  log.
- **Fix:** During a split, a blank total table whose shard is incomplete becomes the write side only through the
  supervisor, which first reads the index and the combined copies (`split/recovery/erased.go`). If one has rows of the
  shard, it stays unavailable until a table is restored, or `rebuild` gives those rows up.
- **Missed at first:** A model that reviewed the fix erased the controller too, so no split was running. The tables' nodes
  then read the built-in index themselves (`TestEmptyTablesAndControllerDoNotEraseTheIndex`), so a new cluster's tables
  wait for its search nodes. If there are combined copies, a splitter does it, up to 3 s later, and reads those that
  answer too (`TestEmptyClusterDoesNotEraseACombinedCopy`).
- **Missed again:** OpenSearch was not read without a combined copy, on the wrong assumption that its indexes can be
  another cluster's. Each cluster has a random `index_prefix`, so a splitter now reads it too
  (`TestEmptyClusterDoesNotEraseOpenSearch`). A new cluster's built-in tables therefore wait until OpenSearch answers.
- **Missed a third time:** A combined copy that did not answer was left out, and was emptied when it returned. Now only
  one whose server reports that the database does not exist is left out (`TestEmptyClusterDoesNotEraseACombinedCopy`,
  `TestNewClusterServesBeforeTheDatabaseOfACombinedCopyExists`). A new cluster therefore waits for those servers too.
- **On PostgreSQL** a source without metadata cannot be kept closed, and the repeated `abort` emptied the index. A first
  fix waited only while the source had no row. Now a splitter compares a uniform sample of all such copies with the
  source (`server/splitter/orphan.go`). If under 80% are equal, it repeats no `abort` and refuses `start`, and the
  index answers only exports, until the operator's `abort` (`TestErasedControllerAndDatabasesDoNotEraseTheIndex`).
  Otherwise the source counts as restored from before `start`, as documented.
  A model that reviewed this found that a sample of the lowest keys took
  a partial reload for a restore, and that a verdict per partition could leave the index unexportable. Both are changed,
  for one scan of the copies. The remaining rows, up to 20%, were erased without a question.
- **No sample:** Now every row is looked up in the source, and the first difference protects the copies
  (`TestIndexWhoseRowsTheSourceHasIsAborted` has none). A source that is restored from before `start` therefore usually needs
  the operator's `abort`. A `start` also waits until the index answers.
- **Rejected:** Refusing only the repair, for a cursor that lies in the log's first jump. The table would have answered
  404 meanwhile, and after one write it looks like a restored backup.
- **Test:** `TestEmptyTablesDoNotEraseTheIndex`.
- **Cost:** A total table that never had a row needs the controller after a restart.
