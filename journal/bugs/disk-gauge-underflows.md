# The row store's disk gauge is wrong after a restart

- **Found by:** a model that reran [a slow rollback](recorded-3.1-slow-rollback.md).
- **Symptom:** `tablesplit_rowstore_disk_bytes{part="live"}` was 864 MB on one replica, and 17 MB and 1.8e19 on the two
  that had restarted.
- **Cause:** Pebble 2.1.7 starts `BlobFiles.Local.LiveSize` at 0 when it opens a database, and later subtracts the files
  that it deletes.
- **Fix:** The gauge uses `BlobFiles.LiveSize`, which Pebble computes from the current files.
- **Test:** `rowstore.TestDiskGaugeCountsTheBlobFilesFromBeforeARestart`.
- **Cost:** None.
