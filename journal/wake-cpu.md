# Where a wake's CPU goes

The goal is 50 ms of CPU a wake. It is not met: `tidelab bench lone --stacks 1 --wakes 20 --idle 0s --heap-mb 512
--db-mb 32 --cache-mb 16` measured 95 ms, with a median wait of 35.5 ms, on an idle 32-vCPU EPYC guest at `568fcee`.
That counts all three nodes and the stack's processes.

## The profile

`perf record -a`, the first 39 ms of each of 15 wakes. Profiling itself slowed the wakes by a third, so the window misses
their ends.

| ms | Where |
|---|---|
| 18 | The working set: 8 to decompress, 9 to install |
| 16 | Faults: 7 to serve them, 8.5 waiting for the next, most of it spinning on an idle core |
| 5 | Mapping file pages ahead, and reading pages on trial |
| 12 | The engine: 7.4 in the rebuilt tasks, 5 to open images, plan and prepare sandboxes |
| 9 | Node, PostgreSQL and Redis themselves |
| 7 | FUSE: the mount, lookups and the read-ahead helper |
| 7 | Go's scheduler, `sysmon` and stack growth |
| 4 | Raft and the peer connections |

No one item is the gap. Paging is close to half, and the two largest items there buy latency or disk reads with CPU.

## Tried

| Change | CPU a wake | Kept |
|---|---|---|
| Join V8's mappings | about 19 ms less at 1 GB; see [mappings.md](mappings.md) | Yes |
| Let garbage pile up (`GOGC=800` against 100, alternately, busy machine) | 146 and 129 against 104 and 103 ms | Yes, as a fixed slack in the node |
| `GOMAXPROCS` 8, and 4, against 32 | 104 and 103 against 95 ms; the median wait rose to 41 and 47 ms | No |

## Wrong guesses

- **`sysmon` looked like 10 ms a wake.** That profile followed our own tasks, and following a task makes each of its
  context switches dearer. The whole-machine profile gave 2.4 ms.
- **CPU seemed to leak after about 45 cycles**, rising from 120 to 300 ms. It was nearly all faults, with five times
  the bytes read. Most likely V8 had begun a full collection, which a stack that is awake for 70 ms at a time never finishes;
  we did not confirm this from V8's own log.
