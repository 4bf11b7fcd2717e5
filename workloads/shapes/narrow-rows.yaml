# Many rows that hold little besides their indexed columns.
rows: 50000000
row_bytes: {mean: 120, max: 256}
