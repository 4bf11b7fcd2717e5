# One shard is paused for 60 s at 40,000 writes/s. The other sinks keep their bound, and that shard has 30 s to return to it.
rows: 1000000
steps: [copy, {pause: shard/5}, {wait: 60s}, {resume: shard/5}, {wait: 32s}, verify]
expect: {max_node_rss_bytes: 2GiB, max_recopied_share: 0}
