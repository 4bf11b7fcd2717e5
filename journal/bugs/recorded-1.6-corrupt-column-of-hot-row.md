# A repair overlooked a corrupt column of a hot row (fixed)

- **Found by:** an earlier model, which recorded it as open.
- **Symptom:** A range of a rebuilt sink was complete while it had the corrupt row of the replica that was read first.
- **Cause:** A later version on the second replica counted as agreement. A delta then left the corrupt column in the
  sink.
- **Fix:** The range's snapshot is raised to that version. A sink applies it before the range is complete, and until
  then takes only whole rows.
- **Test:** `TestRebuildDoesNotCompleteWithACorruptRowThatChangesBetweenReads`.
- **Cost:** A range completes slightly later.
