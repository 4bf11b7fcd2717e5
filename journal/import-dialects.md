# Import: the text formats of databases

## Problem
The text output of `COPY`, `mysql --batch` and `INTO OUTFILE` parsed as tab-separated CSV. Its escapes were stored as text, in keys too.
The same kind had five more members: an empty field is the empty string there and NULL in CSV; `"x"` keeps its quotes there; `\N` is text in `COPY ... CSV`;
hexadecimal digits and `NULL` are valid base64; and bytes that are invalid in `--encoding` became U+FFFD.

## Options
| Option | Why not |
|---|---|
| Decode escapes in every tab-separated file | A spreadsheet's `C:\new` would get a line end |
| Refuse every backslash without an option | Refuses ordinary CSV with Windows paths, and the project's own released exports |
| Detect the format from a sample, and decode | `COPY (FORMAT csv, DELIMITER E'\t', NULL '\N')` has the same marks and no escapes |
| **Use the sample only to decide whether a field has two readings, and then name the option** | Chosen |

One guess remains: a comma-separated text format whose first 256 KiB have no `\N`, and a field with only letter escapes, reads as CSV. Refusing it would refuse `C:\new` in every CSV file.

A first version added the advice about `--escapes` only to records with a field that ends in a backslash. MySQL does not escape a carriage return, so its rows also break without one. The test found that.

## Resuming
Insert-only reruns would bring back rows that the application has deleted since. A line number is exact after a bad row, and after a store's failure it bounds the rows in doubt, which the message gives.
