# A JVM's fixed-rate task dropped runs while its app was awake, and lost its phase in a sleep.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** After one run of over 69 s, the missed ones were not made up for. After a sleep, an hourly task ran at other minutes. No release had this.

**Cause.** [Our agent](jvm-counts-an-hour.md) sees only how late a task is, not why, and started its periods anew from the present.

**Fix.** It skips whole periods, and only from 73 minutes on. `62b2aab3` made up for an hour too. Telling a sleep from a stall would take a new constant in the class, and so a parser of class files in the agent; a stall of over 73 minutes therefore still skips.

**Cost.** A shorter sleep is made up for at the wake, as after `SIGSTOP`.

**Test.** `TestAFixedRateMakesUpForAnHourAndBeyondThatSkipsWholePeriods`.
