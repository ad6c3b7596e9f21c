# A second reading of the tests that changed after `9b5a014c`

Topic: Tests and measurements. A model that wrote none of the changes found seven that were less strict, of which five are undone, and six bugs closed too early, all since reopened or fixed.

It read every hunk with removed lines up to `4ab0bff2`, the new tests, and the bugs closed from `3390b2de` to `d5c0078f`. From there on it read the product's changes too. It ran no test.

| Change | Verdict | Why, or what stands in |
|---|---|---|
| Simulation: a slow home is left within 7 s, not 5 (`c2577bb5`) | **Weaker**, stays | It follows [a fix](../bugs/fixed/stall-after-burst-boots.md), but also covers syncs of 1.5 and 3 s. The manual promised about 4 s for those, and now 6. A stall of 5.5 s must be borne, where it was 2.5. |
| Waves are expected failures again, and the steepest has one seed, not two (`c8ba4fe6`) | **Weaker**, stays | [The fix was undone](../design/waves.md), and the bug reopened. The file is as it was at `9b5a014c`. |
| Two tests went with that fix (`c8ba4fe6`) | **Weaker**, undone | Both are back. The one with waves through the proxy is expected to fail. The other guards long polls on another route. |
| An import leaves a hung disk only if its device stops too (`f738e467`) | **Weaker**, undone | The old case is back, as an expected failure. |
| The flood of output met an adviser without rules (`a7446a26`) | **Weaker**, undone | Nothing tested the limit on searching. One test now does. |
| A move after an upgrade was allowed to fail (`1c008612`) | **Weaker**, undone | The bug is fixed, and the assertion is plain again. |
| A zone's stop met a learner, and never four voters (`c76e8ca8`) | **Weaker**, undone | A long test has a node of `3674944e`. A crash of both is new. |
| Four voters only at level 7; two drains; a roll goes on past a needed node | Outdated by fixes | Level 8 has its own tests. The needed node must still be left alone. |
| A wake fetches files on a standby, without a drain | Outdated by a fix | A successor no longer votes at that point. The assertions on the wake are the same. |
| `proveReplica` waits for votes; a zone's crash waits for the shards to spread | As strict | Each met a second fault before the first was repaired. Nothing after the fault has changed. |
| A request comes 20 ms into a hand-over; 30 MiB free, not 80; a stall as 32 reads; a checkpoint before a mark | As strict | Only the set-up changed, so that the case under test arises. |
| The test of keys that leave a short disk became a helper; the simulation's renewals pass a struct | As strict | The same steps, assertions and values. |
| `goodput` has one core and 200 sleepers, not two and 100, and refills a cache that it is unsure of | As strict | Its verdict is unchanged, and its table now has a test. |
| The test of loads states its own bound (`01d18cdf`) | Stricter | The same number, which no longer follows the product. |
| Loads may use three quarters of the cores; the tests of the disk's core and of forgetting keys are gone | Outdated | The code went, or changed by design. |
| Inherited columns, TLS in a tunnel, uv's and npm's caches, a move to a node without the version, keys that leave a short disk | Outdated by fixes | Each asserts the new rule. |
| The script for a taken loop device is gone | Outdated by a fix | A unit test tries to take it. A gap of some 50 µs stays, as the entry says. |
| The overlays' bound; the logs' memory; expired keys in three modes; the benchmarks' verdicts; expected failures made plain | Stricter | |
| All others: signatures, helpers, added rows | As strict | |

## Bugs that were closed too early

| Bug | What was still true | Now |
|---|---|---|
| `upload-pins-hung-home` | On a device that goes on counting | Partly fixed, with a test |
| `takeover-on-a-swamped-machine` | If both survivors are swamped | Partly fixed, with a test |
| `long-poll-holds-stop-first-deploy` | For an app with one route | Partly fixed, with a test |
| `few-cached-keys-slow-wake` | All of it: its fix was undone | Merged into `tracking-client-slows-wake` |
| `commands-have-own-tmp` | Beside commands of two earlier versions | Such a command is refused. [A new image can still break a lock](../bugs/open/image-deploy-breaks-lock.md) |
| `waves-lose-the-limit` | One wave a minute is lost | [Open](../bugs/open/waves-lose-the-limit.md), with tests: its fix was undone |

Expected failures now also show what is left of `stalled-disk-looks-like-overload`, and the renewal in `roll-holds-busy-apps`.

## Leads in the last fixes

These come from reading, and none was reproduced.

- **Any failed renewal has the next one stop a sleeper's app** (`4d1d455f`), also if the node was only busy, or the app cannot boot on the new packages at all. That app then loses an image that still worked. The manual names only a failed boot beside itself.
- **While `roll` awaits boots, it does not look again for nodes that are down, or for forks** (`6f42e6a4`). If a node goes down during the last turn's wait, its starting apps count as settled, and the roll can end with 0. That wait also prints nothing, and repeats a refused call until `--timeout`.

## Tests in CI that a stall could fail

- `TestTwoDrainsOfAnAppsReplicasHandOverInTurn` asserted an order that a stall can upset. That assertion now has the tag `long`.
- `TestSoDoesTheTimeThatItsHandshakeLayThere` has 0.5 s to spare on the real clock, as its neighbour does. It is unchanged.
- `TestASleeperThatCannotRunTwiceIsStoppedForItsRenewal` needs the one sleep after the failed renewal to succeed, since the app idles for an hour. [A starved node can fail that](../bugs/open/starved-node-sleeps-late.md).
