# The copy lasts over four times the log's retention, and no range is copied twice.
rows: 400000
clients: 30
writes_per_second: 4000
reads_per_second: 400
searches_per_second: 20
source_log_retention: 5s
steps: [{throttle: 15000}, copy, {throttle: 0}, verify, cutover]
expect: {min_copy_duration: 20s, max_recopied_share: 0}
