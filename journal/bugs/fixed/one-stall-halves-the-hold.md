# One stall of a quarter of a second makes a node refuse requests after half of their 4.5 s

Status: fixed. Rank C.

From [the fleet's run](../../runs/fleet-strict.md#what-fell-short), which a model made.

**How it showed.** In a storm without faults, five requests got "The app is not ready yet" after 2.4 to 2.8 s. All had entered at one machine, whose host took a third of its time.

**Cause.** A [starved node](../../design/starvation.md) ends its holds early, so that its 503 is in time. It kept in reserve 16 times what its worst stall of the last 15 s exceeded 100 ms.
That suits a node which stalls at every step. A virtual machine's host stops it now and then, and one stop of 240 ms took the whole reserve of 2.25 s.

**Fix.** The reserve is the sum of the stalls that there have been, up to the same bound. One of 240 ms now costs 140 ms of the hold. A stall also starts the next sample at once, so a node that really starves has its full reserve after a few seconds, however few its requests.

**Not known.** The nodes do not log their stalls, so the cause is inferred from the times: no other rule ends a hold at 2.25 s. That machine may have stalled often enough to refuse under the new rule too, and the five might not have been served in 4.5 s.

**Tests.** `TestAStarvedNodeRefusesSoonerForAWhile`. `TestStarvedNodesRefuseInTimeAndKeepTheirStacks` still passes: in two runs of both its cases, no refusal was late.
