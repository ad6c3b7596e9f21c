# In an app with a JVM, a two-hour token on `nanoTime` was still good after a day asleep.

Status: fixed. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** `scheduleAtFixedRate` makes up for every missed run, so [the clock counted an hour at most](../../design/time-asleep.md#the-jvm). That hour was still replayed.

**Fix.** Each JVM loads an agent. As the executor's task class is loaded, it adds 38 bytes to the method that sets the next run: a task that is over 69 s behind goes on from now. The clock then counts the whole sleep.
We ran it on Java 17 and 25, with and without full verification, and on a runtime of `java.base` alone.

| Considered, by reading | Why not |
|---|---|
| An agent in Java | A runtime without `java.instrument` would not start, and Tidewell's build would need a JDK |
| Replace the class by `--patch-module` | It needs a copy for each release of Java |
| Boot after a sleep of over an hour | Most wakes of a Java app would be cold |

**What remains.** A JVM that was booted earlier, or whose start script drops the option, keeps the hour. Other schedulers with a fixed rate, such as Netty's, now make up for the whole sleep, [as after `SIGSTOP`](sleep-acts-as-sigstop.md).
So would a Java whose method has other code, which the agent leaves alone.

**Cost.** One line on standard error. Ten runs of `java -version` took 0.44 s with the agent and without.

**Test.** `TestAMonthAsleepCountsAndIsNotReplayed` (`java`).
