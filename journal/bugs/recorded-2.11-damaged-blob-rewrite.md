# A damaged block in a blob rewrite ended the process

- **Found by:** a model that read Pebble's source; see [damaged storage](../damaged-storage.md).
- **Symptom:** The node panicked, and its rebuild needed a restart from outside.
- **Cause:** Pebble 2.1.7, the latest release, reports that corruption without the metadata of the file, and panics over
  that.
- **Fix:** Every block of the file is verified at the first event of the rewrite that holds no lock. Damage stops the
  node in the ordinary way, so it rebuilds itself.
- **Rejected:** `FileReader.Layout` reads every block too, but builds a hexadecimal dump of the file. Without rewrites,
  the garbage in blob files has no bound.
- **Verdict:** Fixed.
- **Test:** `TestRewriteOfADamagedBlobFileIsReportedAsDamage`.
- **Cost:** A rewrite reads its input twice.
