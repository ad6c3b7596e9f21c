# A second reading of the tests that changed after `9b5a014c`

Topic: Tests and measurements. A model that wrote none of the changes found five that were less strict, and six bugs closed too early. Four of the five are undone.

It read every hunk with removed lines up to `d5c0078f`, the new tests, and the bugs closed since `3390b2de`. It ran no test.

| Change | Verdict | Why, or what stands in |
|---|---|---|
| Simulation: a slow home is left within 7 s, not 5 (`c2577bb5`) | **Weaker**, stays | It follows [a fix](../bugs/fixed/stall-after-burst-boots.md), but also covers syncs of 1.5 and 3 s. The manual promised about 4 s for those, and now 6. A stall of 5.5 s must be borne, where it was 2.5. |
| An import leaves a hung disk only if its device stops too (`f738e467`) | **Weaker**, undone | The old case is back, as an expected failure. |
| The flood of output met an adviser without rules (`a7446a26`) | **Weaker**, undone | Nothing tested the limit on searching. One test now does. |
| A move after an upgrade was allowed to fail (`1c008612`) | **Weaker**, undone | The bug is fixed, and the assertion is plain again. |
| A zone's stop met a learner, and never four voters (`c76e8ca8`) | **Weaker**, undone | A long test has a node of `3674944e`. A crash of both is new. |
| Four voters only at level 7; two drains; a roll goes on past a needed node | Outdated by fixes | Level 8 has its own tests. The needed node must still be left alone. |
| A wake fetches files on a standby, without a drain | Outdated by a fix | A successor no longer votes at that point. The assertions on the wake are the same. |
| `proveReplica` waits for votes; a zone's crash waits for the shards to spread | As strict | Each met a second fault before the first was repaired. Nothing after the fault has changed. |
| A request comes 20 ms into a hand-over; 30 MiB free, not 80; a stall as 32 reads; a checkpoint before a mark | As strict | Only the set-up changed, so that the case under test arises. |
| Loads may use three quarters of the cores; the tests of the disk's core and of forgetting keys are gone | Outdated | The code went, or changed by design. The first now takes its bound from the product. |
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
| `commands-have-own-tmp` | Beside commands of two earlier versions | Such a command is refused |
| `waves-lose-the-limit` | One wave a minute is lost | **Still marked fixed** |

No expected failure shows what is left of `stalled-disk-looks-like-overload`, or the renewal in `roll-holds-busy-apps`.

## Tests in CI that a stall could fail

- `TestTwoDrainsOfAnAppsReplicasHandOverInTurn` asserted an order that a stall can upset. That assertion now has the tag `long`.
- `TestSoDoesTheTimeThatItsHandshakeLayThere` has 0.5 s to spare on the real clock, as its neighbour does. It is unchanged.
