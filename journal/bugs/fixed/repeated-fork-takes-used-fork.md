# A repeated `fork` reported success for a fork that had been written to.

Status: fixed. Rank B.

**Found by** the tester of the core, a model, by reading `a942fbd6`.

**Cause.** A fork that lacked its closing point counted as unfinished for an hour, whatever had happened to it.

**Fix.** The first write is noted in the fork's state, and a repeat is then refused.

**Cost.** A field of level 6; below that nothing changes. A fork that was cut short, and whose database has since booted, must be destroyed before it is made again.

**Test.** `TestAForkThatFailsAfterItsRecordCanBeRepeated` in `test/ops`.
