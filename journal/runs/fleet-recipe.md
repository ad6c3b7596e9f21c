# The recipe for the whole fleet

Topic: Tests and measurements. The commands, sizes and times with which 3,000 nodes, 400,000 apps and the storm with machines killed were run.

[The questions](fleet-questions.md) say why, and [the stages](#the-stages) are below. The sizes and the flags here are those of the first run. Since then the driver has [stricter terms](fleet-strict.md#the-terms), and no machine kills its own nodes.

## The commands

Build on a machine that reaches the registries, and copy `bin` to all. They need Node, Python, PostgreSQL and Redis installed as in `scripts/packages.txt`: run `bin/tidewell doctor` on one first.

    make build && CGO_ENABLED=0 go build -o bin/witness ./internal/lab/chaos/witness/server && bin/tidelab apps bin/apps node python

Each machine gets this one command. `I` is its index from 0, `H` what its name has before that, and `RECORDS` a folder that is collected. `START` is one Unix time for all, 15 s ahead.

    PLAN="--machines $(seq -s, -f $H%g 0 $((COUNT-1))) --start $START --destroy $DOOMED $TIMES"
    TIDEWELL_TOKEN=$SECRET bin/tidelab fleet run $PLAN $SIZES --rate 4 --zones 3 --host $H$I --dir /var/tmp/fleet --out $RECORDS \
        --programs bin/apps --witness bin/witness > $RECORDS/driver.log 2>&1 &

A driver serves one file, its record, to the machine that takes over its stacks. `bin/tidelab fleet times $PLAN` says when it ends. Then:

    bin/tidelab fleet check RECORDS    # on the collected folders: p50, p99, refusals, idle cost and both audits

Machine `I` is in zone `I mod 3`, and the first three are the seeds. So every third machine from 5 on is in one zone, and no seed: `DOOMED=$(seq -s, -f $H%g 5 3 $LAST)`.
They kill their own nodes. Their kernels go on, and reset connections. For a silent loss, also cut those machines off at the `wipe` time.

## Sizes and times

| | Rehearsal, on one machine | One machine's share | 3,000 nodes | The whole |
|---|---|---|---|---|
| `COUNT`, cores each | 6 | 12, 5 | 100, 4 | 250, 5 |
| `LAST`, so machines killed | 5, so 1 | 5, so 1 | 17, so 5 | 41, so 13 |
| `--nodes`, `--stacks`, `--apps` | 2, 2, 200 | 12, 5, 1538 | 30, 1, 3970 | 12, 5, 1538 |
| `--heap-mb`, `--db-mb`, `--cache-mb` | 16, 2, 1 | 32, 4, 2 | 8, 1, 1 | 32, 2, 1 |
| Other `SIZES` | `--idle 3s` | `--parallel 10` | `--parallel 12` | `--parallel 10` |
| `--seeds-first`, `--join-for` | 2s, 60s | 5s, 60s | 0s, 100s | 15s, 2m |
| `--make`, `--register`, `--settle` | 40s, 15s, 24s | 90s, 110s, 100s | 170s, 4m (too short), 80s | 160s, 250s, 140s |
| `--window`, `--lull`, `--calm`, `--repair-after` | 20s, 20s, 6s, 5s | 60s, 45s, 20s, 15s | 20s, 35s, 12s, 15s | 60s, 45s, 20s, 15s |

All have `--storms even`. Each machine also runs three test stacks, whose histories are checked. The first plan had 300 machines, but beyond 256 their network delays each first packet.
A machine's share takes 17 GB of disk and 10 of memory. Rehearse with `H=127.0.31.`.

## What it does not show

- A request that is lost with its entry is reported apart, and a new one, with its own clock, stands for it in the storm. Clients go to a dead machine for 5 s, as if a balancer then knew.
- The wakes are spread evenly over nodes, five each. Hot nodes are in `tidelab bench storm`.
- The audit through each replica comes after repair, so a destroyed replica is audited in its successor. It reads PostgreSQL and, in test stacks, `/data`. Caches are checked only by the requests and the first audit.
- The second storm's wakes have a working set, and the first's are each stack's first.

## Why the audit prepares for a reboot

The first idea was to move a stack to each replica and wake it there. But its image brings PostgreSQL's buffers along, with every recent row, so a replica that had lost writes would pass.
After `prepare-reboot` each sleep is a clean stop. The audit moves the stack, reads the rows, and accepts them only if `status` says that the database booted on that node.

## The audit can fail

Each machine ends by deleting one acknowledged row of one stack, and auditing that again. That tries the comparison, but all three replicas lack the row.
So one rehearsal gave one of its six machines a build that, after the first storm, confirmed writes to volumes that it had never mounted and dropped them.
The first audit called none of the 24 reference stacks wrong. The one through each replica failed 15 of 39 stacks: ten on that machine, and five elsewhere, where its state had presumably spread.

## The stages

Every machine runs the same command, with its own `--host`. None waits for another: each works out from the flags what is due when, so their clocks must agree.

    tidelab apps apps node python && go build -o witness ./internal/lab/chaos/witness/server
    TIDEWELL_TOKEN=... tidelab fleet run --host m7 --zones 3 --dir /var/tmp/fleet --out records --programs apps --witness witness \
        --machines m0,m1,... --start UNIX-TIME --power-loss m12 --isolate m13 --pause m14 --destroy m15
    tidelab fleet times --machines ...     # the same timetable flags: when to inject each fault
    tidelab fleet check FOLDER             # with every machine's --out below it

| Second | Stage, on each machine |
|---|---|
| 0 | Start three nodes, wait until they list all others, and make 15 reference stacks |
| 130 | Register 400 apps, put the stacks to sleep, and measure the idle nodes |
| 260, 347 | The even storm: each stack is woken once in a minute, through any node |
| 434 | The sharp storm, with 40% in the first second |
| 521 | Load three test stacks as [`chaos`](../../docs/guarantees.md) does. You inject the faults, 20 s each: at 533, 570 and 607 |
| 671 | One more storm, in whose middle the machines of `--destroy` kill their own nodes |
| 758 | Wake each stack once more, seek each acknowledged write, wait for repair, and seek them again in each replica's own files |

- A machine that is to meet a fault drives no load: another does that for it. After a loss of power, run the same command again.
- Each machine rewrites one record after every stage, so a run that is cut short still counts. It judges its own history, which stays in `--dir`, and the record has the verdicts.
- The checker takes the faults as planned, each `--slack` longer. A machine whose fault did not come says so.
- No client sits on the small side of a partition. `chaos run` tries that, on one machine.
