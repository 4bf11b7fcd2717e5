# Ten rows take half of the updates, deletes and reads.
row_selection: {hot_rows: 10, hot_row_share: 0.5}
