# The reference load on a source that has a quarter of its data in memory: see docs/larger-than-memory.md.
# Kill the source's leader in the short wait step.
rows: 16000000
baseline: 20s
step_timeout: 5m
steps: [copy, verify, cutover, {wait: 30s}, rollback, {wait: 30s}, {wait: 6s}, {wait: 30s}]
