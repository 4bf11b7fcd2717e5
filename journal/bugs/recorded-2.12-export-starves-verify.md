# Exports starved verification

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Fixed for the cause that a test reproduces. The run at 1.2 billion rows was not repeated.
- **Symptom:** `verify` made no progress for 3 minutes while exports ran.
- **Cause:** A slot goes to the oldest `Work`, and an export was one `Work` from its first page to its last.
- **Fix:** Each page is a new `Work`.
- **Test:** `TestExportDoesNotPreemptWorkThatStartedAfterIt`.
- **Cost:** An export is slower during a copy or a verification.
