# A request that was sent to a node just as it ended an orderly stop could get a 502.

Status: fixed. Rank C.

**How it showed.** `TestRestartingWholeZonesLosesNoRequestAndNoImage` failed once in CI, half a second into a zone's stop. The entry logged "read response: unexpected EOF". Six copies of that test, run side by side for six minutes, repeated it once.

**Cause,** by reading. An entry trusts a home for 500 ms after its last answer, and sends to it over a kept stream. Go's server closes idle streams at `Shutdown`, and drops a request that it has just read.
The entry cannot tell that from a crash. A stop that takes under 500 ms is inside that trust.

**Fix.** Once its stacks have left, the node turns requests away for twice that time, and only then closes the streams. Each orderly stop takes a second longer.

| Considered | Why not |
|---|---|
| Only writing a refusal into each idle stream before closing it | It needs no clock, but misses streams that are dialled and not yet accepted |
| Repeating the request | It may have reached the app |

**Static sites,** found by a second reader, a model. A stopping node went on answering for them, and each answer renewed the trust. `Manager.Site` now declines once the node's stacks have left.
Declining from the start of the stop would refuse a single node's visitors for as long as its other apps take to sleep.

**An entry that stalled** for half a second between choosing the home and writing still met the close. The home now also ends each stream with a refusal, which answers whatever comes next, and does the same to new streams until it exits.
`62b2aab3` understands that refusal. It was not enough: the entry learnt that the node was gone, and closed the stream unread. It now reads a stream to its end if that end has already arrived, which cannot block.
Writing the refusal in any close was rejected, since it could fill up a body that was cut short. Each request on a home takes one more lock twice.

**Tests.** `TestAnEntryThatStallsThroughItsHomesStopLosesNoRequest` gets a 502 without either half. `TestAHomeThatStopsDropsNoRequestThatWasOnItsWay`. Without the fix its first version got a 502 in 20 of 20 runs. `TestAStopOfASitesHomeFailsNoRequest` got one too without its fix, and none in 10 runs with it.
