# A schedule whose path is no valid URL is accepted and never called.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** `/purge/50%` woke the app each minute and logged "invalid URL escape".

**Cause,** from reading. `checkSchedules` accepts any printable path, and the call parses it as a URL.

**Test.** `jobs/schedule_path_never_called.py` in `test/known`, expected to fail.
