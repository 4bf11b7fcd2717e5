# The proxy hashed another key than the server stored

Found by models that compared the proxy with an unsplit database, and by one that reviewed the code.

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| `client_encoding=LATIN1`, a row by id whose key is not ASCII; such a key in a comment or `tablesplit.shard_key` | Count 0, `UPDATE 0` | The Latin-1 bytes were hashed | The server returns the key as hexadecimal UTF-8, and dates as JSON, so no setting changes it |
| `'k001  '` into `varchar(4)` | Retried for 60 s | The server drops the excess spaces | An inserted or assigned value is trimmed like the column's |
| A trigger gives the row another shard's key | The same | The fence's error was taken for a handoff | A retry has an explicit side check, after which the error is the statement's |
| `created <= $1 AND day = $1::date`; `PREPARE p(timestamptz)` | Count 0 | The text was read in the key's type | The source describes an untyped parameter that has several uses. `EXECUTE` uses the declared types |
| `c IS NULL` under `NOT NULL NOT VALID`, or on a composite | One shard's rows | `attnotnull` was taken as proof | Only a validated constraint on a scalar counts |
| A unique key with `DEFAULT current_setting(...)` | 23503 at random | Any default counted as generated | Only one that the shard can draw again does. The rest get `TS005` |
| A named key of a shard that has not moved | Old rows of other shards | The source has all rows | The statement waits for the total tables |
| A user's cast from text, or `=` with text | Another key than the function's | The text was read by the type's input function | Only a text that is already canonical counts |
| `E'...'` with a Shift JIS character that ends in the byte of `\` | A comment was read as a condition | The lexer ignored the encoding | Such bytes are masked |
| `/* GET /x?tablesplit.shard_key=c */` | One shard's count | The pattern was not anchored | The comment must be a list of tags |

- **Wrong guess:** a lookup could call `META.compute_shard`. An idle proxy looks a row up before it learns of an `abort`, which
  has dropped that function, and the error would end the client's transaction.
- **Cost:** one round trip to the source per session for a statement with a repeated untyped parameter, and one per statement for a
  named key that is not ASCII under another encoding. A named key on the source waits like a read across shards.
- **Not built:** a check by the shard that the statement's key is its own. It would have to evaluate the key in the statement's
  context, because each of these bugs came from the context and none from the spelling.
- **Tests:** `go test ./test/proxy -run 'RandomSpellings|CodeThatLeaves'`, `go test ./internal/server/proxy/source -run 'Stored|Unvalidated'`.
