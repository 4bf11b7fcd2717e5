# Two split tables issued the same values of one sequence

- **Found by:** a model that read the code while it tested the clients.
- **Symptom:** By reading: the shards of two tables that share an `integer` sequence get the same ranges.
- **Cause:** A split keeps the limit of a small sequence, and looks for used values only in its own table.
- **Fix:** The cutover is refused while another table with that sequence is installed.
- **Test:** `TestSmallSequenceOfTwoSplitTablesBlocksCutover`.
- **Cost:** One of the tables needs a sequence of its own.
