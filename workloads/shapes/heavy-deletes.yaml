# Two writes in five are deletes, on keys with large gaps, and many deleted keys return.
key_distribution: sparse
mix: {insert: 0.2, update: 0.2, delete: 0.4, reinsert: 0.2}
