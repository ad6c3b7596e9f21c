# A schedule whose path is no valid URL is accepted and never called.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** `/purge/50%` woke the app each minute and logged "invalid URL escape".

**Cause.** `checkSchedules` accepts any printable path, and the call parses it as a URL.

**Fix.** A deploy refuses a path that does not parse, and says how to write it. One that is already stored still fails at each due time, in the log and in `status`, until it is replaced.

**Cost.** None.

**Test.** `TestACronPathThatCouldNotBeCalledIsRefused`. The find was `schedule_path_never_called`.
