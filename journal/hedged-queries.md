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
