# Erasing an `é` in the terminal of `run` left its first byte in the line.

Status: fixed. Rank B.

**Found by** a tester, a model. The screen showed the right line, and the command read another.

**Cause.** A new terminal takes each byte for a letter, until it is given `IUTF8`.

**Fix.** It is.

**Test.** `TestATerminalErasesAWholeLetter`.
