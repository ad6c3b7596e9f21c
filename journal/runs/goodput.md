# Goodput against load, in a lasting overload of wakes

Topic: Tests and measurements. Held for a minute, twice the nodes' capacity cut their goodput to a third of its peak. No request failed and nothing booted. Stands: yes.

    bin/tidelab bench goodput

A visit wakes a sleeping stack, and sends three more requests, each with a commit. It counts if all four are answered. Stacks are Node with 8 MB of heap, PostgreSQL and Redis, and sleep after a second.
The capacity is what two waiting clients for each core get in 20 s. Each step lasts a minute, and is followed by 20 s at half the capacity. "Normal" is after the last visit that missed, or whose wake took over 2 s. Every row was audited, but for the last run below, whose audit we cut short.

**Three nodes and the client share one core,** so that some hundred stacks are enough. The machine was shared and busy, and its pressure gauge, which nodes go by, covers all its 32 cores. The client paused for up to 5 s, which makes some refusals look late.
The capacity came out between 2.2 and 4.2 visits a second, since saves lag in so short a time. So compare answers a second, and not the multiples. Each table is one run.

## With too few sleepers there is no overload

With 54 stacks, goodput stayed between 82 and 100% of its peak up to five times the capacity. But there 725 of 900 visits found no stack asleep: all were waiting for their saves. The table has a column for that.

## With 196

| Load | Visits offered a second | Answered whole | … woken in 500 ms | Wakes: p50; slowest, s | 503 (late) | Failed | Boots | No sleeper left: joined a wake; not sent | Normal after, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.5 | 1.1 | 1.1 | 0.9 | 0.20; 1.15 | 0 (0) | 0 | 0 | 0; 0 | 0 |
| 1 | 2.2 | 2.2 | 0.8 | 0.83; 4.22 | 0 (0) | 0 | 0 | 0; 0 | 9 |
| 2 | 4.4 | **0.7** | 0.1 | 1.28; 2.34 | 243 (2) | 0 | 0 | 0; 0 | 17 |
| 3 | 6.7 | **0.5** | 0.1 | 2.08; 4.56 | 241 (3) | 0 | 0 | 50; 108 | 10 |
| 5 | 10.9 | **0.7** | 0.1 | 2.96; 12.99 | 388 (24) | 0 | 0 | 325; 62 | 18 |

At twice the capacity the first 44 wakes were answered, and then 5 of 218. **The nodes worked for visitors whom they had refused.** A wake was claimed first and queued afterwards, oldest first, so it ended just after its 4.5 s, and then had to be saved.
The logs had 204 stacks that stopped without a seal; those that we read had waited in vain for their replicas. Some stacks [were shown as failing](../bugs/fixed/busy-node-blames-app.md).

That [is an open bug](../bugs/open/wakes-collapse-in-overload.md).

## Holding wakes ahead of their claims

The commit "Try holding wakes ahead of their claims while restores are slow" has it, and the next takes it out. While restores take 400 ms or more, only as many wakes are under way as restores may be.
The others wait before their claims, newest first once one was refused, and are refused when a wake's usual time is no longer left. In a model of the node that answers 120 of 120 at two and at five times the capacity, against 20 at twice without it.

| Answered whole a second (offered) | About 1 | 2 | 5 | Stopped without a seal |
|---|---|---|---|---|
| Without it | 2.2 (2.2) | 0.7 (4.4) | 0.7 (10.9) | 204, in more steps |
| A first form, which switched on at 500 ms and off at 200 | | 0.9 (7.6) | 1.2 (19.9) | 4 |
| A limit that follows the restores' time | 2.2 (3.5) | 0.7 (6.4) | 1.1 (17.3) | 15 |
| … and that relayed wakes meet too; 170 stacks | 2.0 (2.4) | **1.4** (5.1) | 0.9 (13.3) | 13 |

**The two middle rows measured a mistake.** The gate let in whatever had no deadline, and a call from another node brings none. We first blamed its switching. In the last row, refusals after the claim for a full queue had gone from 177 to under four, and 412 were at the gate.

**It was left out** because it misses the aim of 80%, adds a way to refuse, and had one run and no fault test. What takes the rest is not traced. Saves still share the core with wakes, visits that join a wake are served and not counted, and the door refused some 70 requests for a disk that was not the shortage.
