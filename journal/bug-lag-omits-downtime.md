# The reported lag omits an outage (open)

**Found by** a model that checked recorded histories. After every node of the write side was killed, `lag_seconds` stayed 0 for
7 s while the index lacked an acknowledged write, and was then 5 to 6 s too low.

**Attempt.** A change of the reader, the controller and the client was written, but not fully tested, and so was left out.

**Test:** `lag-seconds-after-outage.py` in `test/knownbugs`.
