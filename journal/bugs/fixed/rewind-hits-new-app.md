# A rewind took back another app than the one that it had asked about.

Status: fixed. Rank B.

**Found by** a tester, a model. A preview fork was destroyed and made again while `rewind` waited at its question. The new one's rows were then only in its way back.

**Cause.** The call named the point by its number, which both forks had.

**Fix.** It also carries the point's time, and the home refuses a mismatch.

**Test.** `TestARewindIsRefusedIfItsPointIsNotTheOneThatWasShown`.
