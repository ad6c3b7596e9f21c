# A program that stays in a large blocking write, or that like Deno keeps SQLite open in `/tmp`, loses its memory at each sleep.

Status: open. Rank C.

**Found by** a model that listed the manual's limits.

**Cause.** A stop would [cut the write short](../../design/stopping-outside-transfers.md). SQLite remembers its file's device number, which `/tmp` does not keep, so its connections would stop excluding each other. Both therefore sleep by a clean stop, and `status` says why.

**Tried.** `193cba1` saved the write half way, and gave wrong answers.

**Test.** `TestAnAppThatStaysInATransferIsKeptAwakeAndThenStoppedCleanly`, of which the image is expected to fail.
