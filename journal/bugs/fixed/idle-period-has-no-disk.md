# A bill left out the disk of a period in which an app slept.

Status: fixed. Rank B.

**Found by** two testers, models, at `3674944e`.

**How it showed.** By month, a month with no wake had no row, though the same month read alone showed 34 MiB. An app that had slept since before usage was counted showed no disk at all.

**Cause.** A book has a row only where something changed, and only rows became periods. A book with no row knows no size.

**Fix.** The time between rows is filled with periods that have only the disk, as long as the book's own would be at that age. The first reading of an empty book commits the size, dated by the app's last change.

**Cost.** Listings by period are longer: a sleeping app has a row for each day.

**Tests.** `TestEveryMomentWithADiskHasOnePeriod`, `TestAnAppThatSleepsThroughTheUpgradeHasItsDisk`.
