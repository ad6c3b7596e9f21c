# Rushes on separate machines: what breaks first

Topic: Tests and measurements. Sleepers of the true size are woken at several times the fleet's rate, beside a renewal and a silent node.

**The question,** written before the run: at what rate of wakes does a node first break a promise other than time, and which? On one machine three nodes share a disk, which a fleet's share already fills, so only separate machines can tell.
Nine are the fewest with three in each zone, so that a silent node holds a replica of only a third of the stacks.

Nothing broke on those machines' own disks. So **the second question** is where that point lies on disks with a cloud volume's caps. Two clusters of nine run side by side, with different caps.
