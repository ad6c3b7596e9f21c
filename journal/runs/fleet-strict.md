# The whole fleet, on strict terms

Topic: Tests and measurements. The question for a second run of 3,000 nodes, and its rehearsal on 12 machines.

## The question

Do 15,000 stacks wake within a minute on 3,000 nodes with 400,000 apps, and at what p99, when 5% of the machines fall silent in the storm, one loses power and three pause in mid-sleep?
Does repair still make wakes slower, and does every replica keep every acknowledged write?

One machine cannot say: it holds 500 nodes, on one disk and one kernel. [The first run](whole-fleet.md) cannot either: its dead machines sent resets, and its terms hid misses.

The rehearsal asks what 12 machines can answer. Do one machine's share and the timetable still fit? Do the faults come on time, and reach the apps' processes? What does repair cost a wake, with and without turns?
