# The chaos test ignores ten of its checks, and passes or skips where it cannot make a slow disk.

Status: open. Rank C11.

From the developers' own runs and reading; they are models. It is known bugs 46 and 49.

**How it showed.** Since `568fcee` it ignores every check marked `Timed`, although `standby`, `undisturbed`, `orders` and `restarts` are more than deadlines.
Any fault excuses any stack's empty cache.

**Cause,** from reading. The checks were switched off together. `test/chaos` and `internal/lab/machine` treat a disk that cannot be made or capped as a reason
to go on without it.

**Test.** No script in `test/known` shows it.
