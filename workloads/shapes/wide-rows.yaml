# Few rows of 32 KB, at a write rate with as many bytes as the reference.
rows: 200000
row_bytes: {mean: 32000, max: 500000}
writes_per_second: 1000
reads_per_second: 100
