# The checker on five machines

Topic: Tests and measurements. In 27 minutes of faults on separate machines `68dcb90` lost nothing, and missed three deadlines.

The last run on separate machines is of `68dcb90`, shortly before the release `5369cf9`. In 27 minutes on five of them it lost no acknowledged write, gave no stale answer, and delivered no request twice or after a 503.
**It missed `takeover`, `standby` and `wake-time`.** [The checker's entry](../design/checker.md) has every other run.

Each node had 4 AMD EPYC vCPUs of a shared host, Linux 7.3 and an 8 GiB disk, and ran with its defaults and an `--allow-range` for the clients.
Three had a mount namespace of their own, as in a container. A sixth machine ran two drivers at once. The second's two stacks had 400 MB more heap, which does not compress, and a table of 300 MB:

    bin/tidelab chaos drive small.jsonl.gz --api a.example:7070 --duration 27m --seed 910 --outbound ADDR
    bin/tidelab chaos drive large.jsonl.gz --api a.example:7070 --duration 27m --seed 911 \
        --stacks 1 --resting 1 --rate 40 --heap-mb 400 --db-mb 300 --fill-every 0 --no-drains

The faults came one after another, about one a minute, and most lasted 15 to 25 s. They met 20 completed drains at random.

| Faults | Count |
|---|---|
| Power losses of one node; of all | 4; 2 |
| Kills; pauses; orderly restarts | 3; 4; 2 |
| … of those, kills and pauses in the middle of a sleep | 2; 3 |
| Partitions of one node; of two; one-way; cut links | 1; 1; 1; 1 |
| Disks at 200 IOPS; at 10; full; wiped; rolled back | 2; 1; 2; 2; 1 |
| Replacements of `redis-server` and of a library that PostgreSQL maps, on all nodes, which excuse nothing | 1 |

| | Small stacks | Large stacks |
|---|---|---|
| **Broken** | **`standby`**, **`wake-time`** | **`takeover`**, **`wake-time`** |
| Checks that had no case | None | `moves`, `full-volumes`, `schedule-once`, `schedule-kept` |
| Acknowledged writes, none of them lost | 257,404 | 35,513 |
| Requests: answered; 503; 502 or 504 | 486,972; 5,405; 804 | 61,904; 1,143; 131 |
| The app's own 500 | 130 | 0 |
| Requests to a dead or paused node that got nothing | 14,119 | 1,826 |
| Calls with no fault in force; of those, refused or cut off in a drain | 321,776; 303 | 45,087; 76 |
| Deploys; moves; times that the quotas were filled | 272; 288; 50 | 219; 9; 0 |
| Wakes from images; of stacks that a fault had found asleep | 2,330; 101 | 129; 16 |
| Wakes with no fault in force; over 500 ms; median | 1,355; 19; 48 ms | 60; 5; 60 ms |
| Slowest 503 | 4.61 s | 4.54 s |
| Longest outage | 8.6 s | 16.7 s |

The run had no clock jump, killed part, renewal, worker or pair of faults at once. The test app is a Go program that boots quickly, so an app's own boot adds to these outages.
