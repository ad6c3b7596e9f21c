# An open `tidewell run` keeps a drain waiting, and makes a node's orderly restart empty the app's cache.

Status: open. Rank C4.

Found at `5369cf9` by the testers of the guards between tenants and of a stack's life cycle, both models.

**How it showed.** The drain was given up after 100 s. The restart killed the stack after 10 s, with 70 s of its grace left.

**Cause,** from reading. `holdStarts` in `host/sleep.go` refuses to freeze beside a command, and nothing ends the command. `Manager.Close` in `stack/upkeep.go`
tries only once.

**Test.** `tenants/open_run_blocks_drain.py` and `lifecycle/restart_beside_command.py` in `test/known`, expected to fail.
