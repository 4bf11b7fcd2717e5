# Import read the integer 1.000 as 1

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** Row 1000 overwrote row 1, and the advised `--from-line` kept that.
- **Cause:** A point was the decimal mark with every separator but the semicolon, and a zero fraction is dropped.
- **Fix:** `1.000` in an integer column needs `--decimal-mark`. So does `1.234` in another numeric column of a file with
  tabs or bars, unless another number or `\N` shows the mark. A grouped integer that contradicts the decimal mark of
  another number is refused too.
- **Test:** `TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved`, `TestAmbiguousNumberInAPipeIsNotSaved`.
- **Cost:** A tab-separated file in which every fraction has three digits, and no number starts with `0.`, needs the
  option.

A first version printed only a note for the decimals. A column of round amounts was then still 1,000 times too small.
