# The whole fleet, on strict terms

Topic: Tests and measurements. The question for a second run of 3,000 nodes, and its rehearsal on 12 machines.

## The question

Do 15,000 stacks wake within a minute on 3,000 nodes with 400,000 apps, and at what p99, when 5% of the machines fall silent in the storm, one loses power and three pause in mid-sleep?
Does repair still make wakes slower, and does every replica keep every acknowledged write?

One machine cannot say: it holds 500 nodes, on one disk and one kernel. [The first run](whole-fleet.md) cannot either: its dead machines sent resets, and its terms hid misses.

The rehearsal asks what 12 machines can answer. Do one machine's share and the timetable still fit? Do the faults come on time, and reach the apps' processes? What does repair cost a wake, with and without turns?

## The terms

| | The first run | Now |
|---|---|---|
| Lost machines | Killed their own nodes, and sent resets | Are cut off, and run on unheard |
| A loss of power, and a pause | Not in a storm | With the silence, a third into the storm. Other machines wake, load and audit the victims' stacks |
| A request lost with its entry | Sent again with a new clock | A miss. Clients go to a silent machine for 5 s, by their own checks of it, and wait there for 10 |
| A sleep that is not cold in time | Only counted | Its wake is a miss, `warm`, and the run goes on |
| Phases | By the timetable | By when each machine saw the faults |

All victims are in one zone. Four stacks of each paused machine keep falling asleep until the pause catches them. `fleet check` ends with each phase's p50, p99 and steps, and the machines' processors, steal, disk and network.

## The shape

250 machines of four cores with 12 nodes each, and one with three, whose data fits the small disk that can lose power. Beyond 256 machines the network delays first packets, and five cores would cost too much.
Each machine has 60 stacks with heaps of 16 to 64 MB, and registers 1,570 apps.

    --seeds-first 15s --join-for 2m --make 2m --register 8m --settle 3m --storms even --window 60s --lull 45s --calm 25s
    --outage 20s --slack 15s --repair-after 20s --audit 3m --each-replica 6m --destroy 13-HOSTS --pause 3-HOSTS --power-loss HOST
    --nodes 12 --nodes-on HOST=3 --stacks 5 --apps 1570 --parallel 10 --heap-mb 32 --db-mb 2 --cache-mb 1 --rate 4 --node-flag=--sandbox-pool=4

The default pool suits a machine's only node: twelve had 1,170 idle processes between them.

## The rehearsals

Three runs on the same 12 machines, with 135 nodes and 675 stacks. One machine met each fault, so **a fifth of the stacks lost their home, against 6.5% in the whole fleet.**
Their zone had six machines, or repair would have waited as for a zone's outage. One machine was two to three times slower than the rest, another lost up to 54% to its host, and a third had another processor.
[Repair's turns](../design/repair-turns.md) has the storms with faults. The third run, on calmer hosts and with half the apps, had a p50 of 181 and a p99 of about 690 in its even storm, and no miss.

| | 1 | 2 |
|---|---|---|
| Making 60 stacks: median, longest | 133 s, cut off at 220 | 117 s, 297 |
| Apps registered in a second, on a machine | 10, through one node | 12, through three |
| The even storm: p50, p90, p99 | 264, 966, a miss | 269, 749, about 1,860 |
| Its sleeps that were not cold | 43, after 80 s to settle | 0, with about 110 s to spare |
| Lost with their entry, in the storm with faults | 17 | 20 |
| The audit of each replica | 2,093 had every write, and 9 of 9 planted losses were found. It took 286 s | Not awaited |

- **In the first two, wakes took twice as long as in the first large run,** also where steal was under 5%: p50 240 against 118. These machines have a core less. A profile of one machine's nodes was flat. The cause was not found.
- Sleeps stayed warm while a node held their image or log for over a minute. Presumably those were copies to the slow machine, which was still saving its own stacks.
- A node with five new awake stacks took 300 to 1,000 MB, and one machine had 1 GB left. Of one such heap, 40% was records of the log and 18% a volume's unwritten blocks.
- The faults came 0.1 to 1.2 s after they were due. Of nine stacks whose sleep the pause broke off, eight answered their next request within 10 s. The ninth took 23 s; the driver's retry could then still enter at a silent machine.
- [Takeovers on the slow machine were late](../bugs/open/takeover-on-a-swamped-machine.md).

**The audit was wrong once.** On one swamped machine it found 87 rows in a replica where its first look had seen 84. The disks were started again: all 84 were there, and the other three were writes that had been answered with "unknown", and took effect later.
The audit now lets such a write appear once, and then demands it of every further replica.
