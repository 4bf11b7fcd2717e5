# Values changed on their way to a copy, and verify passed

- **Found by:** a model that built cases from public bug reports of other tools.
- **Symptom:** Under `EUC_JP`, the code 0xADF0 became 0xA2E2 on the shards, and after a rollback on the source.
- **Cause:** Values travel as their type's output in UTF-8, which is not reversible for every encoding and type.
  `verify` compared what the copy's own reader returned.
- **Fix:** A column that can lose information needs a validated check constraint that excludes those values; `check`
  prints it. Without it `start`, `migrate` and every handoff are refused, also in a split that an earlier release
  started. Independently, each server now computes the key and a hash of every stored row for `verify`, with whether the
  row survives the conversion. For an extension's type that test uses the type's equality.
- **Test:** `TestColumnThatACopyCouldChangeNeedsAConstraint`, `TestVerifyReportsAValueThatTheCopyHasChanged`.
- **Cost:** Such tables need the constraints. `verify` and a repair's comparison read each range twice on PostgreSQL,
  and hash each row there. That was not timed.

Every code of every single-byte server encoding, and the two-byte planes of the EUC encodings, were converted to UTF-8
and back on PostgreSQL 18. 41 codes of `EUC_JP` and 5,864 of `EUC_TW` changed. In `EUC_JIS_2004` none did alone, but a
letter followed by a combining accent comes back as one code. `EUC_KR`, `EUC_CN` and the single-byte encodings changed
none.

Rejected: refusing those types and encodings outright, which would leave a running split without a way to its next
handoff. A scan for such values at `check`, because the application can write one later, and a rollback needs no
`verify`. Reading each changed `xml` value from the table, because that limits the stream to some hundred changes a
second. The first version added the server's hash in `Compare` itself, which the conformance suite rightly refused: only
`verify` asks for it now.
