# Requests can be refused with no fault in force, as during the drain of a large stack.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 44.

**How it showed.** One check counted 143 refusals in its first 2 s. A scheduled call was also missed during a fault. See [checker](checker.md).

**Cause.** Not established.

**Test.** No script in `test/known` shows it.
