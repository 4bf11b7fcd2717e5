# The write rate triples for one second in five.
writes_per_second: 30000
burst: {factor: 3, every: 5s, length: 1s}
