# A deleted row with a converted key stayed in the total table

Found by a model that built cases from public bug reports of other tools. The shards had the key in another code, so
their deletes and updates matched no row of the source. It has the cause and the fix of [the changed
values](euc-jp-values-change.md).
