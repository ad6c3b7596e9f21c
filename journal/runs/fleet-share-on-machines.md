# `fleet-share` on separate machines

Topic: Tests and measurements. The promise's own load, with a disk for each node and a network between them.

**The question,** written before the first run. On one machine three nodes share a disk, and `fleet-share` all but fills it. So one machine cannot say whether a nearly lone, full-size wake meets 500 ms on a node's own disk, through another node, over a network, nor what the slowest then wait for.
Six machines are the fewest with two in each zone, so that a request can enter at a node without a replica. They also show whether a node's share fits a disk of 32 GB.

**The second question.** Every wake over 700 ms in the first run had seconds of steal, on machines with two busy cores of eight. Is that the price of waking a halted virtual core, which a node could avoid, or a share of the host that it cannot get?
Only those machines have such steal. Six of them run a small program for four minutes.

**The third question.** Does it help to give a wake to the standby while the home has steal? That needs homes and standbys on different hosts. Nine machines, three in each zone, play twelve short rounds, with the rule on in every other 7 s.

**The fourth question.** Does that hold with the true timers of five minutes, the rule always on, and the new pacing of saves and copies? Fifteen machines play four rounds, which is 300 wakes.
