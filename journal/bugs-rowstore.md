# Bugs in the row store

## A power loss while Pebble opens leaves a marker without its manifest
- **Found by** `TestReplayIsDeterministic`, in 5 of 600 seeds: `could not open manifest file "MANIFEST-000047"`.
- **Cause.** Pebble 2.1.7 creates a new manifest, creates the marker file that names it, and only then syncs the directory.
  A file system may keep the second entry and lose the first.
- **Fix.** `layerFS.Create` syncs the directory before it creates a marker.

## A read during a discarding reset could return an old copied row
- **Found by** reading the code; no test had hit the window.
- **Cause.** The reset's batch emptied the live layer before the view with the new generation was published.
  A read in between found no live key and fell through to the old generation's base row.
- **Fix.** `finishApply` holds `layerMutex` across both steps.

## A slow export or snapshot receiver could keep memtables in memory
- **Found by** reading the code.
- **Cause.** An iterator stayed open while the RPC blocked, and an iterator pins the memtables of its time. Each slow reader could pin different ones.
- **Fix.** Reads use Pebble snapshots, and exports and Raft snapshots close their iterators before each send.

## Nodes exceeded their memory budget through the C allocator
- **Found by** the reference workload: 2.1 to 2.6 GB resident against 2 GiB.
- **Cause.** Pebble's blocks are in the C heap, and each glibc arena keeps what was freed in it. A cache of 290 MB occupied 610 to 760 MB.
- **Fix.** The block cache and memtables are smaller, and the budget leaves room for that factor. See `row-storage.md` for the option that was rejected.

## The power-loss test hung now and then
- **Cause.** The test's own disk: `vfs.MemFS.Link` and `Lock` read-lock the clone mutex twice, which deadlocks with a concurrent `CrashClone`. Recovery was not involved.
- **Fix.** `crashDisk` keeps those two calls apart from the clone. Seeds, crash points and checks are unchanged.

## After a failed disk write, Pebble retried its flush in a busy loop
- **Found in** the goroutine dump of that hang. A node exits on such an error, so the loop lasted only until then.
- **Fix.** `layerFS.Create` waits a second once the engine has failed.
