# The full row count on separate machines, with a source that computes its untouched rows: see docs/capacity.md.
rows: 1200000000
generated_rows: true
row_bytes: {mean: 120, max: 256}
accounts: {count: 100000, zipf: 0.5}
baseline: 20s
steps: [copy, verify, {wait: 20s}, cutover, {wait: 30s}, rollback, {wait: 20s}]
