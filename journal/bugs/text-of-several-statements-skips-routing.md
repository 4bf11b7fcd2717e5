# A text of several statements lost a commit, read old rows, or ran in part

- **Found by:** Models that tested the proxy, and one that reviewed it.
- **Symptom:** `COPY ...; COMMIT` acknowledged a commit and left the shard's transaction open (`commit-beside-copy-loses-write`). A read
  skipped the wait for the total tables after `COMMIT`, beside `DEALLOCATE`, or after a lock, also across the first cutover
  (`read-after-commit-in-text-is-stale`, `deallocate-in-text-skips-wait`, `read-after-lock-in-one-query-is-stale`). A statement lost its
  shard key comment (`named-key-comment-is-dropped`). The part before a syntax error committed, and a `SET` changed how the rest was lexed.
- **Cause:** A text ran whole under one merged plan, or as a batch of its bare statements.
- **Fix:** Each statement is a `Query` of its own, with its comments, inside a block of the proxy. The source parses the text first.
  Literals are converted if the text changes `standard_conforming_strings` or `client_encoding`. See [the design](../proxy-commits.md).
- **Cost:** One round trip per statement, and one for the commit.
- **Test:** `go test ./test/proxy -run 'CommitsApply/(text|COPY|syntax|comment|interleaved)'`.
