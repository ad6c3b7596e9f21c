# An older copy of the home's state file stopped the app for a minute.

Status: fixed. Rank C.

**Found by** the core's tester, a model: `old_state_file_stops_app.py`.

**How it showed.** A sleeping app's `machine/state` was put back to an earlier, valid version on its stopped home. Requests got 503 for up to 58 s. Nothing was lost.

**Cause,** by reading. The old state named images that were gone, so the home offered the wake to the standby. That answered with the newer epoch, whose owner was the home, and the search began again. Neither loaded the replica, and only a load compares state and log. The sweep at the start saw the difference, but only skipped its work.

**Fix.** The replica is loaded when the sweep sees that, and when another replica tells it of an epoch of its own. It is then rebuilt from the others.

**Not chosen.** To call it damaged without a load: a patch that is yet to be adopted looks the same.

**Cost.** None for a whole replica.

**Test.** `TestAnOlderStateFileOnTheHomeDoesNotStopTheApp`.
