# A cron line such as `0 3 1-7 * */7` was called on more days than Debian's cron calls it.

Status: fixed. Rank C.

**Found by** a model, as a lead.

**Cause.** Debian's cron needs both the day and the weekday if either field begins with a star, so that line means a month's first Sunday. Our parser forgets the star once it has a step, and called on seven days and every Sunday. The manual named no rule.

**Fix.** `deploy` refuses such a line, and says how to write each meaning. The manual has the rule.
Taking up Debian's would silently drop calls that apps get today, and nodes of two releases would disagree.

**Cost.** A new app cannot have such a line. One that an app has is called as before, and may be deployed again: our first version refused that too.

**Test.** `TestDaysThatCronsReadInTwoWaysAreRefused`.
