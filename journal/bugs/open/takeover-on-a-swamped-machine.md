# A stack that is taken over by a swamped machine can be silent for over 10 s.

Status: partly fixed. Rank C5.

From the [fleet's rehearsals](../../runs/fleet-strict.md#the-rehearsals), which a model ran.

**How it showed.** A test stack's home was paused while it fell asleep, and a deploy came 2 s later. Its cache answered again, but its app did not for 36.8 s, and the deploy took 39 s.
One of its two other replicas was on a machine with about 100 runnable tasks for four cores. That node logged "connect to app: i/o timeout" for several stacks at once. The third replica's machine had room.
In the next run one stack was silent for 11.4 s, and two refusals through the same machine came after 5.1 s. No write was lost.

**Cause.** Not traced. Presumably the swamped node took the stack, since a takeover that must boot does not ask how busy a machine's processors are.

**Fix.** A survivor already offered the takeover to the other if a *wake* would be slow here. That figure divides the wait for processors by their number, and so never reached the bar. Both sides now add 400 ms times their shortage for a boot.
So a machine whose threads wait a quarter of the time offers the stack, and one that is twice as well off takes it.

**Still open.** If both are swamped, the boot is slow on either. And the rehearsal's silence was never traced to that choice.

**Test.** `TestATakeoverAvoidsAStarvedReplica` shows that choice in simulation. `load/swamped_takeover.py` in `test/known` starves both survivors, and is expected to fail.
