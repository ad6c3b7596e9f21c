# An open `tidewell run` keeps a drain waiting, and makes a node's orderly restart empty the app's cache.

Status: fixed. Rank C4.

Found at `5369cf9` by the testers of the guards between tenants and of a stack's life cycle, both models.

**How it showed.** The drain was given up after 100 s. The restart killed the stack after 10 s, with 70 s of its grace left.

**Cause.** `holdStarts` in `host/sleep.go` refuses to freeze beside a command, and nothing ends the command. `Manager.Close` in `stack/upkeep.go`
tries only once.

**Fix.** `session.evict` orders sleeps until one succeeds, for up to 80 s. Beside that a timer ends the guests after 30 s, or half of a shorter grace, and keeps new ones out.
They fail with a message that says why. Shutdowns, drains and `prepare-reboot` all go this way. A renewal does not: it has a day, and nobody's migration should die for it.

We first meant to end the guests when a try had failed after the 30 s. But each try waits 10 s for those who are inside, so a short grace would have run out first.

**Cost.** A node that cannot save a stack at all, as on a full disk, now uses its whole grace before it exits. A drain cuts a backup or restore that takes over 30 s more.

**Test.** `TestAPlannedStopGivesACommandItsTimeAndThenEndsIt` and `TestAPlannedStopTriesAFailedSaveAgain`. The finds were `open_run_blocks_drain` and `restart_beside_command`.
