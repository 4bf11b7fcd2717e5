# Row formats, client retries, import and export

## Shard hash

It has to be stable, and easy in SQL and other languages, because the PostgreSQL fence and applications compute it too.

| Option | For | Against |
|---|---|---|
| xxh3 of the cell | A few nanoseconds | Not in SQL |
| Integer mixer, and another hash for text | A few nanoseconds for int64 keys | Two definitions; 64-bit multiplication overflows in SQL |
| CRC-32 | In every standard library | In PostgreSQL only from version 18 |
| **SHA-256 of the text form** | One line everywhere; `int4` and `int8` agree | 150 ns per call, measured on a loaded machine |

Only the last was measured. Ten calls per copied row would be under 4% of the 40 CPU-µs budget.

## Exactness

- A json column is embedded in rows, which cannot carry its value `null` or a line break. Always sending it as a string is exact but awkward,
  so only those values use the wrapper `{"$json": "TEXT"}`.
- `encoding/csv` cannot tell `""` from an empty field and rewrites CRLF inside quotes. `encoding/json` turns an unpaired surrogate into U+FFFD. Both would change
  rows silently, so the field splitter and the string decoder are ours. The JSON syntax check remains the library's.
- No Parquet timestamp holds both nanoseconds and the year 9999. INT96 does, but is deprecated. A second column for the nanoseconds would change the table's shape.
  The export therefore fails on a value that does not fit, and names the option. pyarrow read 2,000 edge-case rows with the same values as the JSON export (json columns were not compared).
- Exact CSV and CSV that is safe in a spreadsheet conflict. The apostrophe guard is the default and is reversible, since text that already looks guarded gets a second one.
- Spaces around unquoted text are kept, with a note. Trimming them suits typed files, but PostgreSQL's `COPY` does not quote them, and there they are data.

Of 108 respellings of two sample files (separators, encodings, dates, numbers, titles), one was misread silently: a writer that quotes every field turns NULL into `""`.
That is now recognized. A review found two more: an offset moved a date to another day, and a row that equals the header was skipped as a repeated header.

## Retries

The first design cached an epoch per shard and changed it only on `WrongOwner`. A client that missed a handoff would then depend on the former owner to redirect it,
and fail while that store is down although the write side is healthy. After 300 ms of failures the client now asks the other side in the background, once per second and shard.
Only the side is cached, since stores check ownership when they apply a write.

`WrongOwner` does not name the shard of a batch. A refused batch is therefore split per shard under the same request id, which is safe because receipts are per shard.

A `Put` makes five allocations of its own, all for the timeout's context, and none if the caller's deadline is earlier.

## Speed

CPU time per 750-byte row on one core of an AMD EPYC that other work loaded heavily, in µs; three alternating runs of
`go test ./internal/transfer -run xxx -bench Formats -cpu 1 -benchtime 10x`:

| Change | Path | Before | After |
|---|---|---|---|
| `json.Valid` sees plain strings as `""` | parse JSON Lines | 8.1, 8.4, 8.8 | 4.6, 4.7, 5.3 |
| Strings are scanned 8 bytes at a time | format JSON Lines | 2.3, 2.3, 2.5 | 1.8, 1.9, 2.1 |
| Long CSV fields are searched with `IndexByte`; dropped, as the gain is within the noise | parse CSV | 2.8, 3.1, 3.1 | 2.7, 2.7, 3.1 |

The following is one run each, with the whole local cluster and the caller confined to 4 cores that other tests shared. It shows proportions, not capacity.

`go test ./test/operator -run xxx -bench Transfer -benchtime 1x`:

| Command | 10 rows | 500,000 rows | The command's CPU per row | Its memory |
|---|---|---|---|---|
| `import --dry-run`, JSON Lines | 55 ms | 341,000 rows/s | 5.4 µs | 69 MiB |
| `import`, JSON Lines, new rows | 339 ms | 50,000 rows/s | 7.3 µs | 128 MiB |
| `import`, CSV, over the same rows | 94 ms | 14,000 rows/s | 5.4 µs | 140 MiB |
| `export`, JSON Lines | 78 ms | 430,000 rows/s | 1.8 µs | 43 MiB |
| `export`, CSV | 40 ms | 532,000 rows/s | 1.8 µs | 43 MiB |
| `export`, Parquet | 52 ms | 208,000 rows/s | 4.8 µs | 115 MiB |

`go test ./test/operator -run xxx -bench HTTP`:

| Request | Connections | Requests/s | p50 | p99 |
|---|---|---|---|---|
| PUT, 887 B | 1 | 520 | 1.6 ms | 6.1 ms |
| GET, 887 B | 1 | 1,290 | 0.5 ms | 5.0 ms |
| PUT, 887 B | 256 | 4,400 | 46 ms | 156 ms |
| GET, 887 B | 256 | 4,900 | 44 ms | 132 ms |
| PUT, 1 MB | 1 | 34 | 29 ms | 46 ms |
| GET, 1 MB | 1 | 169 | 4.9 ms | 15 ms |

Parsing was the expected bottleneck of an import, and is not: the three source replicas are. The largest open gap is an import over existing rows, 3.6 times slower than
the first. It has not been profiled. The store looks up each old row, which is the first suspect.
