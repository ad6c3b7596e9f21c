# An app with dozens of busy processes and a small CPU limit could not be put to sleep.

Status: fixed. Rank C.

**Found by** a tester, a model. `193cba1` has it too.

**How it showed.** 80 processes echoed bytes over socket pairs under `--cpus 0.5`, on a busy machine with 32 vCPUs. 8 of 8 orders to sleep failed with "a process did not stop within 2s". On three processors it takes `--cpus 0.1`.

**Cause.** Processes were stopped one after the other, and each needs a moment on a processor to stop. It waited for that behind all that still ran.

**Fix.** The whole tree is asked to stop, parents first, before any thread is waited for. The children of a thread that was in a fork are asked once it has stopped, since `vfork` needs its child to run.
The script's 12 sleeps then all kept the app's memory. Most took 0.5 s, but each first one took 10 s, and we did not find out why.

**What failed.** Asking one generation at a time passed the script. But the idle parent of 80 spinning children still waited over 2 s for its turn.

**Cost.** One more read of each thread's list of children at a freeze. Not measured.

**Tests.** `TestABusyCrowdUnderASmallQuotaSleepsAsAnImage`, and `images/throttled_crowd.py` in `test/known`. [A node that is itself starved](../open/starved-node-sleeps-late.md) can still miss the 2 s.
