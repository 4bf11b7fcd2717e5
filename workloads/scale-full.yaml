# The whole cycle with the full row count on separate machines, and a source that computes its untouched rows.
# docs/capacity.md has the procedure, in which a worker is destroyed during the copy.
rows: 1200000000
generated_rows: true
row_bytes: {mean: 120, max: 256}
accounts: {count: 100000, zipf: 0.5}
baseline: 20s
steps: [copy, verify, {wait: 20s}, cutover, {wait: 30s}, rollback, verify, cutover, {wait: 20s}]
