# An xml value with a leading blank line never verified

Found by a model that built cases from public bug reports of other tools. `xml_out` removes one line feed each time, so
every copy differed from its original. It has the cause and the fix of [the changed
values](euc-jp-values-change.md).
