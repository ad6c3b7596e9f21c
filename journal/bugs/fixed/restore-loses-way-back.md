# A restore could drop its own way back and every mark, and that point lacked what was written during the load.

Status: fixed. Rank A.

**Found by** the tester of the operator's tools, a model, at `004b184f`. `62b2aab3` has both.

**How it showed.** An app with `--disk 200M` had 92 MiB of rows and 130 MiB of files. A second after its restore it had no point. And a row that was confirmed while a backup loaded was in none.

**Causes.** History's room is one `--disk`, but a restore replaces two volumes. Its point was made before the load, which may take hours.

**Fix.** The last restore's point does not count against the room, nor does what marks share with it. Once the app has stopped for the swap, one record puts a new point in the place of the first.
If a short disk refuses that, the first stays, and the verb says so.

**Not chosen.** With a point only at the swap, the staged data could make the disk too short for any. Exempting every restore's would let a tenant keep 200 copies.

**Missed.** [Writes through a tunnel](tunnel-commits-at-swap-lost.md), and [a next restore](failed-restore-drops-way-back.md).

**Cost.** The point also holds the staged data, so an app may keep up to twice its two volumes more, for its history's period.

**Test.** `TestTheWayBackFromARestoreHasWhatWasWrittenWhileItLoaded`, with the tag `long`.
