# A sink counted as caught up just after the publication was altered

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `wait --until caught-up` succeeded although the shard lacked an update.
- **Cause:** The reader compared the publication only once a second.
- **Fix:** It also does so for each page and each answer to a probe.
- **Test:** `TestNoSinkPassesAHeadThatFollowsAnUnpublishedWrite`.
- **Cost:** A catalog lookup per page, and a query for a page that ends at a marker.
