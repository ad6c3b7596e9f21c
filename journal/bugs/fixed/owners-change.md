# A wake gave a child to another thread, took a lock from its mapping, and changed a message's sender.

Status: fixed. Rank B.

**Found by** the memory tester, a model: `memory/owners_change`.

| How it showed | Cause | Fix |
|---|---|---|
| A child with `PR_SET_PDEATHSIG` outlived its thread | The leader forked every child | That thread is made early, and forks the child |
| A `flock` was free after `close`, though its file was mapped | The mapping came from a description of its own | It comes from the one with the lock, if that is the only one open of the file |
| `SO_PASSCRED` named a stranger | The builder sent all unread messages | A stand-in with the sender's pid does. The stub reads the credentials: seen from the node, the second save found a stand-in that had ended |

Linux does not tell which description a mapping was made from, so the second fix was a guess, [which a lease now checks](hidden-kernel-state.md). Refusing the state would have stopped every app with bbolt.

**Cost.** None for an app without such state.

**Test.** `TestStateSurvivesSleeps`: `child_that_is_to_die_with_a_thread`, `flock_of_a_mapping_whose_descriptor_is_closed_later` and `senders_of_unread_messages`.
