# Every PUT failed after a column with a default was added and dropped

- **Found by:** a model that tested the operator's commands.
- **Symptom:** `PUT` and `import` got 400 for good, if the table had a column that needs the text format, such as an array.
- **Cause:** The dropped column's cell still has its default, and the text format of an array of rows encoded it without
  a type. The other three row formats skip it.
- **Fix:** It is sent as NULL.
- **Test:** `TestRowAPIWritesTextRowsAfterTheDropOfAnAddedColumnWithADefault`.
- **Cost:** None.
