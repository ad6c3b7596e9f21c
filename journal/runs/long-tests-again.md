# The long tests of `internal` and `test/chaos`

Topic: Tests and measurements. No loss and no wrong answer was reported, but seven tests failed on a swamped machine. All have passed since, two of them after a change.

A model ran each once, on four cores that they shared with [the fleet's run](fleet-on-old-terms.md). That was a mistake, since it leaves open which failures are the product's.

| Test | Result |
|---|---|
| Those of `cluster`, `duplex`, `engine/capture` and `engine/urgent` | Passed |
| `TestARestartedNodeRegainsTheNumbersThatAreFree` | **Failed** after a minute of tries. Other mounts had numbers as high as those it wanted. [Since mended](../bugs/fixed/regain-test-guesses.md) |
| `TestPromisesHoldWhilePartsArePaged`, `TestPromisesHoldWhenAPowerLossTakesTheMachinesMemory` | Passed |
| `TestExtraLoadsReportTheirRemovedGuards` | Five planted faults were caught. **`mend` was not** |
| `TestExtraLoadsKeepTheirPromises` | `archive` passed. **Five failed**, as follows |

| Load | Broken, beside `wake-time` | Pressure on the disks |
|---|---|---|
| `transactions` | `refusal-time`, `takeover`, `undisturbed`, `ends` | 88% |
| `names` | `outcomes` (805 requests), `takeover`, `restarts`, `planned`, `ends` | 93% |
| `cut-verbs` | `takeover`, `undisturbed`, `planned`, `ends` | 41% |
| `whole-backups` | `takeover`, `undisturbed`, `planned` | 38% |
| `marks-kept` | `takeover`: 10.1 s beside a full disk | 18% |

## Again, with disks in memory

All six loads passed at `77a452a8`, in one run on eight cores. Only `transactions` had changed, to a harder fault.
The other two failures were the tests' own: [`mend`'s transactions could not tear](../design/checker-kinds.md), and the test of device numbers guessed which were free.
