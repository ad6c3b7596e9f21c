# Six more loads for the checker

Topic: Tests and measurements. Testers found losses and wrong answers that the checker could not have seen, because its load never did what they did.

**Problem.** The checker sent no transaction to a cache, backed up no app that it rewound, let every verb finish, moved a domain only after its removal had returned, never looked for an old mark, and restored nothing.

`tidelab chaos run --also LOAD` now does each. A build with the tag `faults` can drop the guard that each one tests.

| Load | What it does | Its fault | Promise | Planted fault |
|---|---|---|---|---|
| `transactions` | Advances two counters in one `MULTI`, with padding between them | `kill-in-transaction`: two kills, since a torn transaction shows only at the second boot | `transactions` | `mend` |
| `backups` | Backs up the app that is rewound, and reads the rows and files back | The rewinds | `whole-backups` | `halves` |
| `cuts` | Leaves a deploy, rewind, fork, destroy, restore or change of domain after 1 ms to 2 s, and repeats it | The cuts | `cut-verbs`, `orders` | `caller` |
| `domains` | Takes a domain while it is being removed, or as its holder is destroyed | None | `names` | `lease` |
| `marks` | Seeks the latest nine marks and ways back in the history | `short-disk` | `marks-kept` | `rank` |
| `restores` | Restores the app under a new name as soon as `status` calls a point archived | Any | `archive` | `upload` |
| `bills` | Is the only visitor of one more app, and compares its usage with the last and with its own count | Any | `usage` | `tally` |
| `accounts` | Has two accounts take turns with the same names, through forks, rewinds, restores and suspensions | Any | `accounts`, `suspensions` | `owner`, `suspension` |
| `audits` | Deploys, visits and destroys an account's app, and reads its bill and its audit | Any | `audit`, `usage` | `audit`, `book` |
| `recoveries` | Orders `recover --all` every few seconds, which mends names and accounts while they change. No quorum is lost for good, since that would break the other promises by design | Any | `accounts`, `orders` | |

**Choice.** The loads are off unless named, so that the tests in CI keep their load and their time. `TestExtraLoadsKeepTheirPromises` and `TestExtraLoadsReportTheirRemovedGuards` run under `long`, and `scripts/check-promises` runs all six together.

**Power cuts now take the machine's memory.** A node keeps marks in `/dev/shm`, which outlived the checker's power cuts, so no run saw a node that had rebooted.
They are now dropped. The older tests keep their fault with `--keep-marks`, and `TestPromisesHoldWhenAPowerLossTakesTheMachinesMemory` has the new one.

**Two new excuses.** A deploy that was cut short may have stopped the old version, so `memory-kept` allows a boot beside it.
Where two faults overlap, a node that has rebooted waits for the other, so `takeover` counts from the later end. Neither applies to a test in CI.

**`mend` went uncaught at first,** in over 60 kills. We blamed the machine's load, and then the kill's timing: larger transactions, and a kill that is aimed by what a follower has read, changed nothing.
The aim never triggered, which gave it away. The padding was zeros, which take no room in a volume's log, so each transaction was one record and could not tear. With random padding it was caught in 3 runs of 3, within 30 s.
