# The copy removed the declaration of xml values

Found by a model that built cases from public bug reports of other tools. `xml_out` omits a default declaration, so the
shards lacked it, and after a rollback so did the source. It has the cause and the fix of [the changed
values](euc-jp-values-change.md).
