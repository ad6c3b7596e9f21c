# The recipe for the whole fleet

Topic: Tests and measurements. The commands, sizes and times for 3,000 nodes, 400,000 apps and the storm with machines killed; rehearsed, not yet run.

**The question.** Do 15,000 stacks wake from images within a minute on 3,000 nodes with 400,000 apps, at what p99, and with every acknowledged write kept when machines die in it?
One machine cannot say: it holds 500 nodes, and gives them neither disks nor a network. [docs/scale.md](../../docs/scale.md#running-a-fleet) explains the stages.

## The commands

Build on a machine that reaches the registries, and copy `bin` to all. They need Node, Python, PostgreSQL and Redis installed as in `scripts/packages.txt`: run `bin/tidewell doctor` on one first.

    make build && CGO_ENABLED=0 go build -o bin/witness ./internal/lab/chaos/witness/server && bin/tidelab apps bin/apps node python

Each machine gets this one command. `I` is its index from 0, `H` what its name has before that, and `RECORDS` a folder that is collected. `START` is one Unix time for all, a minute ahead, or two for over 256 machines.

    PLAN="--machines $(seq -s, -f $H%g 0 $((COUNT-1))) --start $START --destroy $DOOMED $TIMES"
    TIDEWELL_TOKEN=$SECRET bin/tidelab fleet run $PLAN $SIZES --zones 3 --host $H$I --dir /var/tmp/fleet --out $RECORDS \
        --programs bin/apps --witness bin/witness > $RECORDS/driver.log 2>&1 &

Nothing else is sent during the run. A driver serves one file, its record, to the machine that takes over its stacks. `bin/tidelab fleet times $PLAN` says when it ends. Then:

    bin/tidelab fleet inspect --dir /var/tmp/fleet    # on one machine: the balance. Allow two minutes
    bin/tidelab fleet check RECORDS                   # on the collected folders: p50, p99, refusals, idle cost and both audits

Machine `I` is in zone `I mod 3`, and the first three are the seeds. So every third machine from 5 on is in one zone, and no seed: `DOOMED=$(seq -s, -f $H%g 5 3 $LAST)`.
They kill their own nodes, since an order from outside can take half a minute to reach hundreds of machines. Their kernels go on, and reset connections. For a silent loss, also cut those machines off at about the `wipe` time.

## Sizes and times

All but the rehearsal are estimates. Take the runs in this order, and correct the next one's times from the stages that `fleet check` prints.

| | Rehearsal, on one machine | A trial of one machine's share | Names alone | The whole |
|---|---|---|---|---|
| `COUNT`, cores each | 6 | 12, 4 | 100, 4 | 300, 4 |
| `LAST`, so machines killed | 5, so 1 | 5, so 1 | 17, so 5 | 47, so 15 |
| `--nodes`, `--stacks`, `--apps` | 2, 2, 200 | 10, 5, 1284 | 30, 1, 3970 | 10, 5, 1284 |
| `--heap-mb`, `--db-mb`, `--cache-mb` | 16, 2, 1 | 32, 4, 2 | 8, 1, 1 | 32, 4, 2 |
| Other `SIZES` | `--idle 5s --rate 4` | `--rate 4` | `--rate 4 --parallel 16` | `--rate 4` |
| Nodes; apps; of those started | 12; 1,224; 24 | 120; 16,008; 600 | 3,000; 400,000; 3,000 | 3,000; 400,200; 15,000 |
| `--seeds-first`, `--join-for` | 2s, 60s | 15s, 60s | 0s, 3m | 15s, 2m |
| `--make`, `--register`, `--settle` | 50s, 15s, 56s | 4m, 90s, 160s | 5m, 4m, 160s | 5m, 2m, 160s |
| Other `TIMES` | `--storms even --window 20s --lull 20s --repair-after 15s` | `--storms even --lull 50s` | The same | The same |
| From `START` to the end | 5 minutes | 17 | 20 | 19, and 22 at the latest |
| Core-hours, with the machines' start | | 16 | 150 | 500 |

Each machine also runs three test stacks, whose histories are checked. "Names alone" asks whether 3,000 nodes can join with no head start for the seeds; skip it if the budget is short.
The whole can be afforded once. A start of 300 machines takes four minutes of it.

| A machine of the whole | Estimate | From |
|---|---|---|
| Disk | 18 GB, so not on a small data disk | 53 stacks at about 320 MB with their copies, and 4,000 empty replicas at 77 KB. Copies stop when a tenth of the disk is left |
| Memory | 11 of 16 GB | Ten nodes at 200 MB, and 50 awake stacks at 170. Heaps are 16, 32 and 64 MB |
| Making 50 stacks | 150 s | 15 larger ones took 82 to 121 s on two cores |
| Registering 1,284 apps | 40 s | 400 took 22 to 48 s on two cores |
| The audit through each replica | 3 minutes | 159 boots. In the rehearsal 117 took 39 s in all, on more cores |

Disk and memory are the least sure, and the trial settles them. If they are short, use `--heap-mb 16`.

## The rehearsal

The first column's commands ran on one busy 32-core machine, with `H=127.0.31.`. All 24 stacks woke from images in both storms, with no refusal: p50 252 ms and the longest 627 in the first, 327 and 1,228 in the one with
the kill. Nine later requests met stacks that had been awake on the killed machine, and had to boot. Repair was done 41 s after the kill. All 117 replicas of the 39 stacks had every acknowledged write,
and the checker found none lost among 3,117. `fleet check` failed the run for its times, which mean nothing there.

Its idle cost, 6% of a core, was no idle cost: 1,200 apps in 6 s outran the probes, and 200 replicas were still being moved. So `--settle` must outlast those moves, which begin up to two minutes after registering.

## What it does not show

- No client enters at a doomed machine in the last storm, as if a balancer had known.
- The wakes are spread evenly over nodes, five each. The brief's hot nodes are in `tidelab bench storm`.
- The audit through each replica comes after repair, so a destroyed replica is audited in its successor. It reads PostgreSQL and, in test stacks, `/data`. Caches are checked only by the first audit.
- The second storm's wakes have a working set, and the first's are each stack's first.

## Why the audit prepares for a reboot

The first idea was to move a stack to each replica and wake it there. But its image brings PostgreSQL's buffers along, with every recent row, so a replica that had lost writes would pass.
After `prepare-reboot` each sleep is a clean stop. The audit moves the stack, reads the rows, and accepts them only if `status` says that the database booted on that node.
