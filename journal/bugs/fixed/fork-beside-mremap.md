# After a wake, a child that was forked while another thread was in `mremap` could find that range empty.

Status: fixed. Rank B5.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 9.

**How it showed.** 214 of 571 children, and 319 of 713, read no content and got no error.

**Cause.** A fork and a move that are under way together can have taken effect in either order, whichever is read first. The pager assumed that the child never had the move.

| Option | Verdict |
|---|---|
| Hold `mremap` or `fork` until the range is loaded | A signal makes a held call fail |
| Load the process at its first move | No page can be filled while a move is under way, and the first may be the one beside the fork |
| Show the pages at both addresses | Fails when another buffer moves into the room, which is common |
| **Ask the child's page tables** | Chosen |

**Fix.** Such a child is not served until the moves that were under way have been read. It has a move if the source has no markers there, or if it has another move into that room.
The child runs meanwhile, so its own first call is allowed for. Where that is not possible, as when it unmaps the very range, the part is killed. So it is if a process touches a
marker whose page is not known, and a save refuses one. That covers a parent that dies with its move unread. A save reads all loaded pages of such a child, since those may have moved too.

**A wrong guess.** We took one look at the threads for a snapshot. A thread can move after it was asked and before the fork is seen. The check for unknown markers caught that in
about 1 run of 25. The threads are now asked again once a fork has been seen.

**`madvise`.** Zeros are what a child finds there without a sleep too. One call that spans several mappings [can show in part](../open/fork-splits-discard.md), since the kernel drops its lock for each event.

**Cost.** One more call for each fork. If its thread has not gone on by then, the pager looks at `/proc` until it has.

**Test.** `TestAForkHasTheMovesThatCameBeforeItAndNoOthers`. The find was `known9_fork_beside_mremap`.
