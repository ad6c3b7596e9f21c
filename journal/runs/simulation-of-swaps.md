# The simulation on 1,000 fresh seeds, with moves that swap

Topic: Tests and measurements. No seed lost a write or failed to heal. Three seeds of planned steps lost a cache, which led to two fixes.

Each ran as `go test ./internal/lab/sim -run '^NAME$' -seed FIRST -seeds 1000`, in parts, and without `-exact`, so a seed does not always replay.

| Scenario | Commit | First seed | Acknowledged writes | Failed |
|---|---|---|---|---|
| `TestTwoGoodDisksServe` | `75445417` | 731,001 | 717,076 | 0 |
| `TestOutliving` | `75445417` | 731,001 | 461,781 | 0 |
| `TestRebootsAndDemotions` | `75445417`, and from its second quarter `9ad91973` | 731,001 | 587,029 | 0 |
| `TestPlannedStepsUnderFaults` | `9ad91973` | 731,001 | 190,876 | 0 |
| `TestPlannedSteps` | `75445417` | 731,001 | 311,784 | 1 |
| The same, 900 seeds | `9ad91973` | 842,001 | | 2 |
| The same, with both fixes | `0ee51292` | 953,001 | 313,426 | 0 |

All three failures were a boot of the cache without a fault.

- **731,676** did not replay. With a drain every second, one seed of about 50 failed alike: [a successor claimed as a learner](../design/swapping-voters.md#what-the-first-draft-missed). After that fix 400 such seeds passed.
- **842,669** replayed, and had no swap in it: [a standby missed its own images](../bugs/fixed/holder-misses-its-own-images.md).
- **842,826** did not fail again in 60 tries on the same code, so its cause is not known. It may be the second.
