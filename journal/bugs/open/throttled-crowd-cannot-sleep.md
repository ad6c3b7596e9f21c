# An app with dozens of busy processes and a small CPU limit cannot be put to sleep.

Status: open. Rank C.

Found by a tester, a model. `193cba1` has it too.

**How it shows.** 80 processes echo bytes over socket pairs under `--cpus 0.5`, on a busy machine with 32 vCPUs. Most orders to sleep fail with "a process did not stop within 2s", and the app runs on.
That was 6 of 8 at `193cba1`, and 8 of 8 today. On a node that is confined to two processors, all succeed.

**Likely cause.** Processes are stopped one after the other, and each needs a moment of processor time to stop. Those that still run use up each period's quota.

**A way.** Ask all the children of a process to stop before waiting for any.

**Test.** `images/throttled_crowd.py` in `test/known`, expected to fail. It needs many cores.
