# Three silent misreads of import

- **Found by:** models that wrote and reviewed the import.
- **Symptom:** (a) Comma-separated database text without `\N` in its first 256 KiB kept its escapes. (b) Input that was
  cut at a row's end, or in its last unquoted field, looked complete. (c) A conflict of decimal marks was found after
  earlier blocks were saved.
- **Cause:** Import decided from the part of the file that it had read.
- **Fix:** (a) A letter escape is an error that names `--escapes`, except in a path with a drive letter or a file with
  CRLF. (a, c) Before the first value is saved whose reading a later row could change, the whole file is validated.
- **Test:** `TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved`, `TestAmbiguousNumberInAPipeIsNotSaved`.
- **Cost:** Such a file is parsed twice. `sales\nina` in a file that shows nothing else of CSV needs `--escapes none`.

Verdict: (a) and (c) are fixed for files. A pipe cannot be read twice: after a late contradiction the import stops, and
its `--from-line` goes back to the first value in doubt.

(b) is open, and no fix is possible: the cut input is byte for byte a valid file. A last row without a line end gets a
note, and UTF-16 that is cut inside a character is refused. Tried: refusing a last row without a line end. RFC 4180 allows
such files and editors write them, so `TestSpellingsGiveTheSameRows` failed, and a cut at a row's end would still pass.
`TestKnownBugImportStoresATruncatedLastField` shows the bug.

Why no other rule works: `id,price\n1,1250\n` without its last three bytes equals the complete file `id,price\n1,12`.
Import sees only those bytes, so it stores 12 for both or refuses both. For every row of digits or text there is such a
pair. Refusing only in a pipe would make `cat FILE | tablesplit import -` differ from the file, and an end marker would
exist only in tablesplit's own exports, which already appear only when complete.
