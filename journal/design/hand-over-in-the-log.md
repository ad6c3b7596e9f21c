# Recording a hand-over in the log

Topic: The cluster and its front. Not built: a record with a deadline would bear a silent home for at most 2 s longer, and would make each real crash in a planned step slower.

**Problem.** Only the home knows that it is handing a stack over. If it is [starved](../bugs/open/starved-hand-over-refuses.md), the entry's question goes unanswered and requests are refused. After 1.5 to 3 s of silence another replica boots the stack.

This was decided by reading. Nothing below was measured.

| Option | Verdict |
|---|---|
| A record with a deadline | It needs a new format level, a commit from the very node that is starved, and a deadline that all replicas count alike |
| A message to the other replicas, kept in memory | It gives the same, since to lose it costs only what is lost today |
| Neither | Chosen |

**Why.** Either only says how long to bear a silence, and a takeover must still end within 10 s. With a boot of up to 5 s that allows 5 s, and a home that has lately stalled already gets 3.
For those 2 s, a machine that loses power in a drain would cost each of its apps a refused request, where today the first one is served. And the runs that still refuse show another cause: [the nodes that take the stacks](../bugs/open/stop-outruns-wakes.md) are the ones that are short.
