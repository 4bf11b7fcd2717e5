# The index is paused for 60 s at 40,000 writes/s. The other sinks keep their bound, and the index has 30 s to return to it.
rows: 1000000
steps: [copy, {pause: search}, {wait: 60s}, {resume: search}, {wait: 32s}, verify]
expect: {max_node_rss_bytes: 2GiB, max_recopied_share: 0}
