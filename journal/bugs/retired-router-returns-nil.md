# GetLastKnownSide returned no table for a router without a source

- **Found by:** a model that tested the lifecycle commands.
- **Symptom:** After `finish`, the application got the zero `Table` and no error, and panicked.
- **Cause:** The first guess was the source, whether or not there was one.
- **Fix:** Without a source it is the shard.
- **Test:** `TestLastKnownSideWithoutASourceIsAShard`.
- **Cost:** None.
