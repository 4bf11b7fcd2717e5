# Dividing the PostgreSQL back end

## Problem

`backend/postgres` was one package of 128 files and 16,449 lines. Its `Store` had 22 components, each with a pointer back
to it, so any line could reach any other. One type was the source, a shard and a combined copy, and 129 lines asked which.
The data path, table groups, the proxy and moves all change this code, and could not have been written side by side.

## Options

| Option | Result |
|---|---|
| Leave the package, and rename files by prefix | No compiler checks it. Not tried |
| An interface for each component, declared by its user | The back pointers would survive as about 20 interfaces with one implementation each. Not tried |
| Each part moves when its owner next rewrites it | Every part needs the pools, the state and the binding, so those must move first, and they touch every file. Not tried |
| A small base type, explicit dependencies, and one mechanical move | Chosen |

## What was done

1. `Store` kept only what every part needs: the configuration, pools, binding, state and peers. It became `meta.Store`.
   Each other component got the ones that it calls as fields.
2. A throwaway program on `go/types` took a map from files and declarations to packages. It listed each use that pointed
   upward, exported what crossed a boundary, and turned a method into a function where its type was in a lower package.
3. `Source`, `Shard` and `Copy` were written by hand. They embed their components, and forward almost nothing.

The package's tests changed only in how they open stores.

## What did not fit the planned layers

- **Definitions and sequences are below `apply`.** The end of a load builds the indexes and creates missing sequences, and
  the handoff guard, the reader, `migrate` and `setup` all compare definitions. So `tabledef` and `seqrange` are packages
  of their own, and not a part of `setup`.
- **Six calls do point upward**, and are function values that the wiring sets. A store installs and upgrades itself at
  first use, and reads a peer's marked state (`meta.StoreHooks`). A load ends by creating the slot, the reader's heartbeat
  aborts expired fences, and a confirmation can uninstall a shard of an aborted split.
- **`GetState` belongs to `fence`.** It looks like a read of `meta`, but a fence in its result is a promise, so it aborts
  the expired ones first. A `Copy` has no fence, and reads `meta` directly.

## Mistakes

- `postgres.Store` was first a struct that `Source` and `Shard` embed. About 60 call sites then needed `.Store`, and calls
  through it skipped `Source.Join`'s comparison with the shard. It is now an interface.
- A test's wrapper embedded that interface, and so lost `CheckHandoff`, which `handoff` finds by a type assertion. The
  test failed, but a wrapper in the product would have skipped the check without an error.

## Left

`Options.Log` is still read below the wiring, mostly for the role's SQL and for the epoch's owner. The rule from an epoch to
its owner is `change.OwnerLog` alone. The tests that need a server share one harness, and stay in the root package.
