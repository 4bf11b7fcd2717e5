# A search could not page past a large sort value

- **Found by:** a model that reviewed the product as a user.
- **Symptom:** After a hit whose sort value had about 750 KiB, the next page was refused with 413.
- **Cause:** The cursor holds the sort value, and counted toward the 1 MiB of a request.
- **Fix:** The cursor has its own limit, which follows from `max_row_bytes`.
- **Test:** `TestCursorDoesNotCountTowardTheSearchRequestLimit`, `TestSearchOfLargeRowsIsAnsweredOrRefusedAsTooLarge`.
- **Cost:** A gateway reads a larger body before it refuses one.

Verdict: fixed.
