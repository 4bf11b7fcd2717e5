# An idle cluster of 1,024 shards saturated two cores

- **Found by:** a model that ran `make test` on two cores.
- **Symptom:** `operator.TestEveryTypeIsExactThroughTheWholeCycle` failed with 1,024 shards: the copy timed out, or the
  cutover was refused for lag. It failed at d7954b1 too. On another machine it passed in 162 s, of which the cutover took 50 s.
- **Cause:** Periodic work that was quadratic in the shard count. In CPU profiles of that run (236 s of samples), about
  60 s went to the cursor checks: each shard's reader read the state of the total table and the index every 2 s, and those
  list every shard. Another 15 s went to each log's `Truncate`, which measured all logs of its node.
- **Fix:** The readers of a splitter share those reads for 250 ms. `Truncate` measures the other logs only if its own
  exceeds its limit. Elections skip the check for cluster version 1, which visits every group, at later versions.
  With the first two changes the run took 56 s. The test has 1,024 shards again on every machine.
- **Failed attempt:** At most four followers read the log's head at once. That is not periodic, and both of two runs failed.
- **Tests:** That test, and `TestIdleReadersShareTheReadsOfASinkState`.
- **Cost:** An idle reader can notice a restored sink one check, or 2 s, later.
