# One stall of a fast disk makes a node refuse requests after 1 s

Status: fixed. Rank C9.

Found by the developers, who are models. One of the storms that measured [what the fixes cost](../../runs/what-the-fixes-cost.md) refused 11 of 749 requests that followed wakes, and its logs were not kept.

**How it showed.** 25 storms over 16 stacks refused none of 3,197 such requests. With the nodes' reads held up for 1.3 s in each storm, 3 of 1,147 were refused, one after 1.0 s and two at once.
The log said "the disk had no room for 1.005s" and "the app's earlier requests still wait for the disk".

**Cause.** The door holds a request for 1 s on a slow disk and for 3 s on a fast one. The speed comes from the last thousand reads, which take a fast disk a few hundredths of a second. So one stall made it
look many times slower. The hold ran out during the stall, and the first refusal had the stack's next requests refused at once.

That this is what refused the 11 is likely, not shown: that storm also had the slowest wake, 1.7 s. We suspected our own fixes, but the door has not changed since `5369cf9`, which fails the new test too.
That release refused none of 822 under the same stalls, too few to tell the two apart. Slower wakes leave more requests in a stall's way.

**Fix.** For 3 s after a busy disk has completed nothing for half a second, holds last 3 s. Under the same stalls, none of 1,762 requests was then refused.

**Tried.** Long holds until one had run out. On a disk that is slow and swamped, answers then took 4.4 s.

**What it could harm.** A disk that hangs for good refuses after 3 s, not 1 s. One that is only slow is treated as before.

**Test.** `TestAFastDiskHoldsRequestsThroughAStallOfItsOwn`.
