# A response that waited for a wake could lack its `Tidewell-Wake` header

Status: fixed. Rank B.

**Seen** twice, in [the long tests](../../runs/long-tests.md), at loads of 150 to 300 on 32 cores. A stack that had been asleep answered rightly, with its memory, but without the header. The benchmark counts that as a miss.

**Cause.** It is not known for those runs. The home reports only parts that came up after the request's arrival, which it takes to be now less `Ask.Waited`.
So the header is lost if one ask begins the wake, and the one that answers comes after its end, with too short a wait. By reading, `Waited` leaves out:

- the time in `Manager.search`, which passes the same ask on after an earlier try, such as an offer to the standby, has seemed to fail. This is the likeliest;
- an ask's time on its way, after a herald or a hedged ask has begun the wake;
- the look-up of the name, during which an app's own domain is heralded.

**Fix,** of the first. An ask carries the time of the search as `Searched`, an optional field that only the report of the wake uses. Adding it to `Waited` would have changed when a slow home gives way.

**Fix,** of the others. The entry starts `Searched` at the time of its look-up and earlier tries. And all asks of one request share a random number, by which the home knows when the first of them came.
That needs no common clock. Comparing the age of the wake with the entry's wait was rejected: a late reply would report a wake that the request never met.

**Cost.** A node remembers the last 10,000 requests that met a wake. A home of the last release ignores the number.

**Test.** `TestAWakeIsReportedAfterATryThatSeemedToFail` in `internal/lab/sim` cuts a link once the wake has begun, so the ask is repeated by way of another replica.
That does not prove that those runs had this cause. `TestRealAppsSleepOnTheirOwnTimers` and `TestAStormAfterAPackageUpdateIsWarm` fail when it happens. `TestAWakeThatItsHeraldBeganIsReportedToARequestThatComesLate` has the heralds.
