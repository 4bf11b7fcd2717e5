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
