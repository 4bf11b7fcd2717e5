# The product used from its documents

A model that wrote none of the code used the built-in stores on real local clusters, from the README and `docs/`, and then read the code behind each surface.
Every fix has a test, except where the table says otherwise.

## What was tried

| Trial | Result |
|---|---|
| 108 random schemas (1 to 3 key columns of every key type, 1 to 17 shards, up to 50,000 imported rows) through import, HTTP writes, cutover, a CSV round trip, restart, rollback and rebuild. Exports and 160 random searches each were compared with a brute-force model | No difference. `json` columns were not included |
| 377 rounds of two or three concurrent operator commands under writes, each followed by a comparison of all copies with the acknowledged keys | No lost or refused write. `wait` and `verify` hung after an `abort`. After the fix, 731 rounds had no hang |
| 1,024 shards through a split, a rollback and an abort | As documented |
| 118 respellings of a CSV and a JSON Lines file | No misread. The ones below came from reading the code |
| Rows of 16 MiB, 1,600 columns, a key of 4,096 bytes, 10,001 facet values | Exact, or a clear refusal |
| Four hosts on loopback addresses with TLS, each token right, an added host, interrupted transfers, an export whose reader stalls for 75 s | As documented. No token appears in a log or a data directory |
| A repeated `Idempotency-Key` across `start`, `rebuild` and a cutover | The first result. The guess that a new sink lacks the receipts was wrong |

## What was found

| Finding | Fix |
|---|---|
| A cluster whose three initial controller nodes were all replaced could not restart: nodes looked for the controller only there | A starting node tries every configured node with the role |
| A stopped cluster with new addresses never came up: the first State restored the old ones, also between the controller's members | A starting node refuses such a State for 5 s, in which the members report |
| A node with a new data directory accepted any schema | It compares its layout with the controller and source nodes |
| Draining the controller's leader took up to 74 s instead of 4 s: its successor returned the leadership before the next round | The preference moves first. With ties broken toward the preferred member that plan never converged, so they now spare it |
| `DELETE /v1/rows/a%2Fb\|c` deleted the row `a`, `b\|c`, because `URL.EscapedPath` discards a raw path with an unescaped character | The raw path is used |
| Concurrent `token` commands kept only 8 of 12 edits. An edit by root made the file unreadable for the nodes, which then keep a revoked token | A directory lock; the owner, mode and link are kept |
| `cluster init` replaced an existing `ca.key`, and `cluster add` dropped comments | Files are written after validation, and never over others |
| `cluster up` on a copied directory reported the original cluster as its own, and `cluster down` missed nodes once `logs/` was deleted | Nodes are identified by their directory locks |
| `wait` and `verify` hung after an `abort` | Both end with the State that voids them. For `verify`, only the concurrent rounds test it |
| `resume search` left a partition paused. The last splitter could be removed. A repeated `drain` admitted a removed node again | Resumed, refused and ignored |
| `--config ""` selected the environment's cluster, and `--schema ""` the default table | An empty value is a usage error |
| Import read `1.234` with a decimal point beside `12,5`, read `10³` as 103, accepted a truncated JSON array, and swapped text columns after a second header in another order | Errors that name the cause |
| `1e-400` became 0, and the Go client dropped the time of day of a `date`, also in a filter | Refused |

## Left as it is

- A conflict of decimal marks is found when its second number is read. Earlier blocks of 1 MiB are saved by then, and the repeated import corrects them.
- Bytes that are invalid in the `--encoding` become U+FFFD, as the library's decoders do. Invalid UTF-8 is refused.
- A CSV or JSON Lines input that is cut at a row's end, or within its last unquoted field, looks complete.
- A search cannot page past a sort value of about 750 KiB: its cursor exceeds the request limit.
- A node that starts while no peer answers serves until its first comparison of layouts, about 0.2 s after one does.
