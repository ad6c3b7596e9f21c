# A wake changes four kinds of descriptor state that Linux does not show or cannot set.

Status: open. Rank B.

**Found by** testers and a developer, all models. The manual had the first two as limits.

| How it shows | Cause | Attempt |
|---|---|---|
| `SO_PEERPIDFD` on a kept Unix connection finds its process gone | The socket holds the stand-in that made it, and not its number | Not attempted. Each process would have to connect its own sockets, in step with its peers |
| A spent one-shot epoll watch fires again for a hang-up or an error | `epoll_ctl` always adds those two events | Not attempted. Only firing clears them, and the wake cannot make every descriptor ready |
| An unread empty message is lost, if an earlier save was given up | Linux hides an empty message that was peeked at once from later peeks at an offset | [The first save now keeps it](../fixed/small-state-dropped.md) |
| A mapping holds a `flock` that it did not, or lacks one that it held, if its file was opened twice | Nothing tells which description a mapping came from | [Fixed for a file that was opened once](../fixed/owners-change.md) |

**Test.** `TestStateThatAWakeStillChanges`, which is expected to fail.
