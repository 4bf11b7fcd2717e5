# The reference load on separate machines: see docs/scaling.md.
rows: 12000000
baseline: 10s
step_timeout: 4m
steps: [copy, verify, cutover, {wait: 10s}, rollback, cutover]
