# One fast clock had schedules called twice.

Status: fixed. Rank B.

**Found by** a tester, a model: with a replica 15 minutes ahead, 9 of 34 due times came twice.

**Cause.** The log kept the last 16 claims, so an early one was forgotten before its time. The home claimed whatever time another node named.

**Fix.** Schedules go by [the agreed clock](../../design/agreed-clock.md), and a home refuses a time that is over two minutes ahead of that. This leaves a lone node, or a majority, whose clock is set back. So from level 8 the state also keeps the forgotten claims, as up to 16 runs at equal steps.

A high-water mark would be smaller, but after a clock that was a day ahead it would skip a day of calls. Runs are exact, so they skip nothing.

**Cost.** About 20 bytes of state for a regular schedule. One with uneven steps remembers fewer claims, at least 32.

**Tests:** `TestAHomeClaimsNoTimeThatIsFarAhead` in `internal/lab/sim`, and `TestAClockThatIsSetBackRepeatsNoTimeAndSkipsNone` in `internal/stack/ledger`.
