# Three faults in the configuration of databases

A model that tested the connectors found them. The fixes cost nothing on a hot path.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A relative `sslrootcert` depended on the node's working directory | The URL went to the driver unchanged | It, `sslcert` and `sslkey` start at the directory of `cluster.yaml`. If the file is not there the value stays, so that running clusters continue | `TestRelativeTLSFileOfAURLStartsAtTheConfigurationDirectory` |
| `check` did not recognize the source under another URL as a combined copy's, and before `start` advised to drop that table | Only the texts of URLs were compared | `check` and `start` compare the server, the database and the schema of all tables | `TestPreflightRefusesAnImpossibleCombinedCopy` |
| `check` passed a column name of over 63 bytes for a combined copy | PostgreSQL truncates it without an error | `check` and `start` apply the rule of `migrate` | The same |
