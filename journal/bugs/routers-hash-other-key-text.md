# The routers and `/v1/route` hash another text than the key's

- **Found by:** a model that reviewed the code, and one that tested the clients.
- **Symptom:** With a time key, or an integer for a `numeric(10,2)`, `GetLastKnownSide` returned another shard, where 23 to 31
  of 40 `DELETE`s matched nothing. `RunBatch` took 0.5 s for such keys. The Python router checked the shard of another
  instant for a `datetime` with a time zone, the Node.js router failed on a `Date`, and `GET /v1/route/42` named the wrong shard.
- **Cause:** Each client had its own idea of the key's text. `pgroute` guessed from the value's shape whether the type matters.
- **Fix:** Only the server defines the text. `pgroute` hashes a key locally once the server has named the type as an integer,
  a UUID or a text, and otherwise remembers 4,096 results of `normalize_key`. It reads the type from that function's body,
  which every release has installed, and an unknown body only costs round trips. Python and Node.js send a time as the driver
  sends it in the application's statements. A read that misses refuses a valid shard key in another spelling, and with it `Locate`.
- **Found next,** by a model that tested the clients: pgx sends a Go enum by its `String` method to a text or an enum, and psycopg
  an `Enum` by its name, whereas the routers hashed the value. `pgroute` now lets pgx encode such a key once it knows the type, and
  Python sends the member itself. Test: `TestRouterHashesTheTextThatTheDriverSendsForAStringer`.
- **Cost:** One query per router. A new time or `numeric` key takes up to two checked transactions in `GetLastKnownSide` and
  `RunBatch`. A row API read that misses takes a further round trip for a `numeric`, `cidr` or `macaddr` shard key.
- **Not done:** A shard cannot refuse an unchecked statement that matches no row, because no trigger sees its condition.
- **Tests:** `TestRouterHashesOnlyTheCanonicalTextOfAKey`, `TestReadRefusesAnotherSpellingOfTheShardKey`,
  `TestRoutersFindTheShardOfATimeAsTheDriverSendsIt`.
