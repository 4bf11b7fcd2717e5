# The main job for --store postgresql, with every server on one 32-core machine. Keys left out take the values in reference.yaml.
rows: 1000000
writes_per_second: 15000
reads_per_second: 1500
searches_per_second: 50
steps: [copy, verify, cutover, {wait: 5s}, rollback, verify, cutover]
