# A wake changed four kinds of descriptor state that Linux does not show or cannot set.

Status: fixed. Rank B.

**Found by** testers and a developer, all models. The manual had the first two as limits.

| How it shows | Cause | First attempt |
|---|---|---|
| `SO_PEERPIDFD` on a kept Unix connection finds its process gone | The socket holds the stand-in that made it, and not its number | Not built. Each process would have to connect its own sockets, in step with its peers, and pass them to their other holders. That would slow every wake with a socket pair, and the error is loud |
| A spent one-shot epoll watch fires again for a hang-up or an error, if its descriptor could be neither read nor written at the wake, or no one process has all of that epoll's watches under their numbers | `epoll_ctl` always adds those two events, and only firing clears them | The wake now has each spent watch fire, for reading or writing. That mends sockets with room to send, and not an empty pipe |
| An unread empty message is lost, if the program or an earlier save has peeked at it, and its sender is closed or is not its pair | Linux hides an empty message that was peeked at once from later peeks at an offset | [The first save keeps it](small-state-dropped.md). Later ones now count such messages by their sender's `SIOCOUTQ`. That does not tell their places, so among other messages they put the save off |
| A mapping holds a `flock` that it did not, or lacks one that it held, if its file was opened twice | Nothing tells which description a mapping came from | [Fixed for a file that was opened once](owners-change.md) |

**Fix.** None of these can be given back, so none is saved. `SO_PEERPIDFD` always fails, as before Linux 6.5. A spent watch that a wake could not spend again, and unread messages whose sender is gone or not their pair, put the save off.
A locked, mapped file that is open twice is refused. The second description may be one that only the mapping keeps: a write lease shows that, since Linux grants it only to a file's one description.

**Cost.** Two or three more calls at a wake for each spent watch, and a helper process at the save of a locked, mapped file. An app that stays in such a state sleeps by a clean stop.
With all these refusals but the lease's, ten real programs woke from images 100 times of 100.

**Tests.** The scenarios `spent_watch_of_an_empty_pipe`, `hidden_message_whose_sender_is_closed`, `flock_of_a_mapped_file_that_is_open_twice`, `flock_beside_a_mapping_from_a_closed_description` and `locked_mapping_on_the_volume`, and `TestTenantsHaveNoPrivileges`.
