# Inserts and updates land all over the key space.
key_distribution: random
row_selection: {recent_share: 0}
