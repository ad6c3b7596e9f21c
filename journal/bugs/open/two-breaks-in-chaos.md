# On a busy machine, one app booted during orderly restarts, and another was refused for seconds with no fault in force.

Status: open. Rank C.

Seen once each, in one run of `test/chaos` at a load of 100 to 150, just after [the life cycle was rebuilt](../../design/life-cycle.md). The runs' records were not kept.

| Test | Promise | What it saw |
|---|---|---|
| `TestNothingFailsBetweenOrDuringOrderlyRestarts` | `memory-kept` | The same release answered from a new boot, at most 0.4 s after its last answer. The cache was kept |
| `TestChoresHoldBesideFullAndDamagedDisks` | `undisturbed` | 77 calls failed. Those that were shown were 503s of one stack, each after 0.5 s |

**Cause.** Not known, and the rebuild is not ruled out. One more run of each passed, both before and after it.

The first run had one failed deploy. A deploy that has stopped the old version, and is then cut off, would boot that version again, with the cache kept.
Refusals after 0.5 s are sooner than any limit in `stack/life`, and would fit the disk's door or an overload.

**Test.** Those two, now and then.
