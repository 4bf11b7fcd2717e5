# A backup from before the first cutover has no fence

- **Verdict:** A [limit](../../docs/guarantees.md#limits) for direct connections.
- **Found by:** a model that reviewed the code.
- **Symptom:** The restored source takes plain SQL writes beside the shards until a splitter adds the triggers.
- **Fix:** Only the case in which the triggers were never added: see
  [restored-source-joins-without-fence](restored-source-joins-without-fence.md).
- **Failed attempt:** `install_fence()` at `start`, as in the first release. The bug's script then passed, but a source
  that merely restarted before any cutover refused every write with `TS002` while no splitter ran.
  `TestRestartedSourceServesAloneBeforeTheFirstHandoff` and `TestPlainSQLDoesNoExtraWorkBeforeTheFirstHandoff` failed.
- **Why no fix keeps R18:** Stop the source before the first cutover, and copy its files. Started now, without
  tablesplit, it must serve. Started from that copy after a cutover, without tablesplit, it must refuse. Its files and
  its inputs are the same in both cases, so no trigger can do both. A backup from before `start` has no trigger in any
  design. Only something outside the database, which every connection passes, can know of the cutover.
