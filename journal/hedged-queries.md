# Hedged queries

## The problem
A client stayed with one replica of a partition until that declined a query. [At full size](where-time-goes.md#the-slowest-requests) a query took 17 ms on the fastest node and 120 ms on the slowest,
and the slowest nodes served the most queries. A search for all accounts waits for the slowest of 32 partitions, and its p99 was 2.0 s.

## Why the replica does not matter to the guarantees
- Every replica confirms a query with a quorum and applies the log up to that point, before it takes its view. So no answer is older than one that ended before the search began, whichever replica sent either.
- A cursor holds a key and a sort value, and no state of a replica.
- A partition's answer comes whole from one request. A replica that is being restored refuses both kinds of request.

## Options
Only the last was built.

| Option | Judgment |
|---|---|
| Rotate over the replicas | A slow host still gets a third of its partitions' queries, so it still delays most searches for all accounts. Three caches must be warm |
| Choose by each replica's mean latency | A query's cost depends on its filter, and one of the benchmark's clients asks a partition once in 10 s. The means would mostly be noise. It does not help the query that meets a stall |
| Send a late query to a second replica, and stay with the one that answers first | Chosen. Both run the same query, so a second replica that wins despite its later start is the faster one |

- **The delay** follows the 95th percentile of the client's queries to all partitions, between 20 and 500 ms. With one delay per partition, a slow host would raise its own.
- **The budget is time, not requests.** If one query in fifty is a thousand times as expensive as the others, hedging 2% of the requests doubles the load. Hedged requests get a tenth of the queries' time, plus 1 s. Those in progress can overdraw that, and the debt delays the next ones.
- **Not on OpenSearch.** There all search nodes ask the same index, and do not cancel a query.

Wrong guess: that the delay's rule gives 5% of hedged requests under any load. With eight simulated callers that are slow at the same moments it gave 25%, because the first late call raises the delay past the others. They added 3.7% to the time.

## Measurements
The VMs' noise [exceeds any gain between runs](full-size.md#hedged-queries-and-standby-slots). So during two full-size runs, one process on the coordinating host had 15 clients that hedged and 15 that did not.
Each set sent 10 searches a second, a tenth of them for all accounts. None of them failed within its timeout of 30 s. The benchmark's own 200 searches a second were hedged, which also relieved the slow hosts for the clients that were not.

| In ms, without and with hedging | One account: p50, p99 | All accounts: p50, p90, p99 | Searches for all, per set |
|---|---|---|---|
| First run, to 26% of the copy | 14, 148 and 14, 124 | 86, 233, 681 and 88, 192, 351 | About 600 |
| Second run, to 94% | 26, 383 and 25, 283 | 284, 1,032, **8,685** and 218, 732, **9,677** | About 1,950 |
| Its first 24 minutes, before the overload below | 24, 378 and 23, 271 | 261, 705, 2,008 and 194, 471, 1,312 | About 1,400 |

A p99 for all accounts rests on 6 to 20 searches, and the last row's end was chosen after the run. **Both targets, 50 and 500 ms, are still missed at full size.**

The queries did move. In the run without hedging, the slowest fifth of the nodes answered 17 queries a second and the fastest fifth 15. With it they answered 10 and 18, 13 and 13, and 13 and 15 in three windows of 5 to 6 minutes.
Those counts leave out canceled queries, so the hedged requests' number and cost were not measured.

**Hedging cannot help when all replicas are slow.** For about 90 s the three hosts of two partitions each lost up to about 2 of their 4 cores to steal time. Their queries took up to 5 s on average, and both sets of clients saw searches of over 10 s.
The budget is shared by all partitions, so most of it can go to such a one, and add far more than a tenth to its load. Whether that deepened the overload is not known. A second budget per partition would bound it, and was not tried.
