# Three tests were changed with no second reader, and one had been loosened.

Status: fixed. Rank C11.

From the developers' own runs and reading; they are models. It is known bug 47. A model that wrote none of the changes has now read them.

| Change | Verdict |
|---|---|
| `TestKillAllNodes` went from three rounds to one | Looser: it no longer killed nodes that had recovered from a kill. It has its three rounds again |
| `wakeOn` repeats a wake for up to 2 minutes (`b6a7a4f`) | As strict. It is set-up, before any fault, and repeats only a wake that the standby took, as a busy home may rightly ask. Each write and read in it is checked. Without it the test paused a node that did not have the stack. It also gained a check that the old copy has processes |
| `wakesToForget` went from 1 to 12 (`4eca70c`, `9aa91d5`) | Stricter. With fewer wakes the ballast was still in the working set, and nothing read the damaged pages. No assertion changed, and the case without a standby shows that the damage is met, since it demands a boot |

**Tests.** `TestKillAllNodes`, `TestLateImageDamageIsHealedFromTheStandby` and `TestLateImageDamageWithoutAStandbyCostsOneRequestAndOneBoot` in `test/faults`.
