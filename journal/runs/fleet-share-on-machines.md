# `fleet-share` on separate machines

Topic: Tests and measurements. The promise's own load, with a disk for each node and a network between them.

**The question,** written before the first run. On one machine three nodes share a disk, and `fleet-share` all but fills it. So one machine cannot say whether a nearly lone, full-size wake meets 500 ms on a node's own disk, through another node, over a network, nor what the slowest then wait for.
Six machines are the fewest with two in each zone, so that a request can enter at a node without a replica. They also show whether a node's share fits a disk of 32 GB.
