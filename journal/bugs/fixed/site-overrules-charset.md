# A site sent a page as UTF-8 though it named another encoding.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** The type always had a `charset`, which browsers put before the page's own word.

**Fix.** It has none where HTML, XML or CSS names another in its first KiB.

**Cost.** One more small read for each such answer.

**Test.** `TestAFileThatNamesItsEncodingIsNotOverruled`.
