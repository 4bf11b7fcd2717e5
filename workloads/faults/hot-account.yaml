# One account takes over half of all writes, and every shard's lag stays within its bound.
rows: 1000000
accounts: {hot_share: 0.5}
steps: [copy, verify, {wait: 10s}, cutover, {wait: 20s}, rollback, verify, cutover]
