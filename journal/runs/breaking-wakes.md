# Breaking the wake's new rules, hand-overs and the fleet's audits

Topic: Tests and measurements. A tester, a model, found two weakened checks and a way to crowd a disk, and no wrong page.

The tester wrote none of the changes since `0cdd2975` to the engine, the pacing, placement, hand-overs or the benchmarks. It worked by reading and with single tests in one process, and started no node.

## Changed tests and checks

| Test | Change | Verdict |
|---|---|---|
| A fleet's wait for a cold sleep | After 15 s, a live process, an open file or cached pages passed | **Weaker, and restored** in `1c1b626e`. Runs from `09eef117` until then only count them, as "sleeps after which a node kept the files open" |
| A fleet's storm with kills | Requests now enter at doomed machines too | Harder, with one gap. One that is lost there, even before the kill, is listed apart and not judged. Its retry stands for it in the p99, with a new clock, and may find the stack awake |
| A fleet's audits | They begin from sleep, and must find a planted loss. A failed step waits longer for its next try | Stricter. A loss is still never tried again |
| The other benchmark scenarios | `idle` gained a part, and `far` has other addresses | The same |
| Four of the proxy's tests of bounds and deadlines | Fake time, over pipes | The same limits and loads. They no longer see the processor's time. One new test keeps the refusal over TCP |
| `TestDoubleActivation` | Each trap names its app | Stricter: each stack is now at its own step. A trap that does not fire still fails it |
| The chaos checker's calls to a starting node | A refused connection after 2 s breaks `start-time`, and not the promises about requests | **Weaker, and restored.** The bound stayed, but `test/chaos` no longer failed for it, as it judges few deadlines. It now judges this one |
| The checker's other excuses | Floods, jobs and reboots | They apply only to the new loads and faults. A refusal during a restart now fails |
| The chaos driver | Seven more kinds of fault | CI's runs name their faults, and keep them. A seed without `--faults` has another order now |
| The tests of `policy`, `pace`, the directory, the volume and a domain's upgrade | New arguments, or moved code | The same |

Three tests are gone, each of which was expected to fail.

| Gone | In its place |
|---|---|
| `TestLazilyFreedMemoryDoesNotPileUpWhereItCouldSwap` | `TestOnlyPagesThatCannotGoToSwapAreReclaimed` |
| `reaped_cmdline_boots.py` | A passing test of twelve files, and `reaped_mountinfo_boots.py` for what remains |
| `large_mapping_slow.py` | A test of the rule alone. None shows that a wake uses it |

No earlier test is newly skipped. The archive's new long test skips without SeaweedFS.

## Found

- [A shared disk that other data has filled looks empty](../bugs/fixed/shared-disk-looks-empty.md).
- [A zombie's open `io` fails the wake](../bugs/fixed/reaped-stat-open-boots.md). By reading, it did before too.

## Held

- A reaped child's twelve files read as before across two sleeps, also by its thread's path, and with `oom_score_adj` open for writing.
- The pager's five new tests passed four times each with the race detector, at a load of about 100 on 32 cores.

## By reading only

- A skeleton's pages take the streams' path, so each is checked, and goes in only while it is pending. A layer from before packing has no skeleton.
- No release has used the layout's two new keys, and `193cba1` skips them. A save there only forgets the toll.
- Only the kernel drops a lazily freed page, so a wrong guess of the save's cannot drop data. A wrong guess about a renamed file costs a clean stop.
- Only a release's large files go unread. Those of the machine, of shared folders and of container images are still known by their content.
- A request that a hand-over holds is still refused after about two minutes. It can wait that long more often: the watch on a save keeps the worst pressure that it has seen,
  so one busy moment excuses a slow disk until the save ends. A disk that hangs outgrows the excuse.

Not tried: real nodes, a running `193cba1`, and a machine with swap.
