# A wake changes four kinds of descriptor state that Linux does not show or cannot set.

Status: partly fixed. Rank B.

**Found by** testers and a developer, all models. The manual had the first two as limits.

| How it shows | Cause | Attempt |
|---|---|---|
| `SO_PEERPIDFD` on a kept Unix connection finds its process gone | The socket holds the stand-in that made it, and not its number | Not built. Each process would have to connect its own sockets, in step with its peers, and pass them to their other holders. That would slow every wake with a socket pair, and the error is loud |
| A spent one-shot epoll watch fires again for a hang-up or an error, if its descriptor could be neither read nor written at the wake, or no one process has all of that epoll's watches under their numbers | `epoll_ctl` always adds those two events, and only firing clears them | The wake now has each spent watch fire, for reading or writing. That mends sockets with room to send, and not an empty pipe |
| An unread empty message is lost, if the program or an earlier save has peeked at it, and its sender is closed or is not its pair | Linux hides an empty message that was peeked at once from later peeks at an offset | [The first save keeps it](../fixed/small-state-dropped.md). Later ones now count such messages by their sender's `SIOCOUTQ`. That does not tell their places, so among other messages they put the save off |
| A mapping holds a `flock` that it did not, or lacks one that it held, if its file was opened twice | Nothing tells which description a mapping came from | [Fixed for a file that was opened once](../fixed/owners-change.md) |

**Cost.** Two or three more calls at a wake for each spent watch. An app that leaves a hidden message unread among others sleeps by a clean stop.

**Tests.** `spent_watches` and `empty_messages_that_were_peeked_at` in `TestStateSurvivesSleeps`, and `hidden_message_among_others` in `TestPassingStateIsBusy`.
`TestStateThatAWakeStillChanges` is expected to fail.
