# A large backlog of pg-boss kept a fork from booting, or stayed put off after `turn on workers` had succeeded.

Status: fixed. Rank B.

**Found by** a tester, a model, with 300,000 jobs in 182 MiB. At `--disk 400M` the jobs stayed 10,000 years off, with only a line in the log. At 256M, or with a `statement_timeout` of the role, the fork never booted.

**Cause.** [Putting the jobs off](fork-repeats-boss-jobs.md) was one `UPDATE`, which copies every row, under the role's settings. An error in bringing them back was passed over, since few apps have any.

**Fix.** The node counts first. It moves a backlog in up to 16 rounds with a `VACUUM` between, and without the role's timeout. If there are jobs to bring back and that fails, so does the boot. The tester's database now ends at 226 MiB.

**Cost.** The move is no longer one transaction. One that fails is finished by the next boot.

**Tests.** `TestABacklogIsPutOffInLittleRoomAndComesBackOrSaysWhyNot`, `TestABacklogThatTakesLongToPutOffFailsNoBoot`.
