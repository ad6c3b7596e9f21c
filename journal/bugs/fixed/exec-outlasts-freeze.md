# A sleep could fail if a process with threads was in `exec` just then.

Status: fixed. Rank C.

**Found by** a developer, a model, beside [the kill at a thaw](thaw-kills-exec.md).

**How it showed.** A few of 100 freezes of a program that keeps starting itself ended with "a process did not stop within 2s". Its test allowed that.

**Cause.** The leader was traced and had been asked to stop, and ran on all the same. We did not find where Linux 7.3 loses the request.

**Fix.** No thread with such a request can sleep interruptibly. If a leader that is waited for does, the freeze starts over. One that never sleeps still costs the 2 s.

**Cost.** None: its state was read there already.

**Test.** `TestARequestToStopThatAnExecLosesIsMadeAgain` failed 4 runs of 4 before, and none of 8 after.
