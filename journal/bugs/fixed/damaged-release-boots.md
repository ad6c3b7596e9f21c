# An app booted on damaged files if the damage did not stop it.

Status: fixed. Rank B.

**Found by** the developers, who are models, as a cost of [an earlier fix](../fixed/damaged-release.md).

**How it showed.** A changed byte in a release's file was loaded by the next boot, and then lived on in the app's images.

**Cause.** Only a failed boot and the daily sweep compared the files with their archive.

**Fix.** A boot of the current release has them checked first, unless they arrived or were checked within a minute.

**Cost.** Such a boot reads the whole release, and waits up to a second for that. A longer check goes on beside it, since requests wait only 5 s. It was not timed.

**Left.** [Damage between two checks](../open/damaged-release-is-served.md).

**Test.** `TestDamageThatStopsNoBootIsMendedAtOne`.
