# A row API write can have another version in the sinks

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Reproduced, and open.
- **Trigger:** The write commits after a plain SQL transaction of thousands of rows is in the WAL, and before that is
  visible.
- **Symptom:** The sinks have the right value under a higher version. By reading, `If-Match` with the returned version
  then gets 412 after a handoff.
- **Cause:** The write's marker leaves positions only for the transactions that its snapshot shows as ended.
- **Rejected:** Three changes, by reasoning. Leaving positions for every open transaction would use about 2^40 of the
  log's 2^48 for one transaction of 1 GB and a minute, at 500 markers a second. Keeping the declared version in a later
  record would let a chunk with a version in between overwrite the write. Waiting for the reader's position would make
  writes depend on a splitter.
- **Left:** A fix needs the version that is shown to be separate from the one that orders, in the records and in every
  sink.
- **Test:** `TestKnownBugRowAPIWriteHasAnotherVersionInTheLog`, as an expected failure.
