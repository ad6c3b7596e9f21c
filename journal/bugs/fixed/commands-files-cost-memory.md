# A file that a command left in `/tmp` could kill the app at its next wake, or keep all later commands from running.

Status: fixed. Rank C.

**Found by** a tester, a model, of [the fix that shares `/tmp`](../fixed/commands-have-own-tmp.md). No release has it.

| How it showed | Cause | Fix |
|---|---|---|
| An app at 170 of 256 MB was killed at its wake, beside a command's file of 100 MB | The wake loads all of `/tmp` at the app's charge | The seal has the size of a `/tmp` that was lent, and the woken app gets that much more |
| After five files of 60 MB every command died, even `rm`, and a lower `--memory` could not be set | The commands' cgroup stayed charged | Commands get a new cgroup whenever none runs. [Beside a long one it is still so](../open/leftovers-kill-long-command.md) |
| Five lingering commands kept five dead versions' scratch folders | Each has the mount | They keep two at most. Past that, a command of an app with scratch folders is refused. At first it got its own in silence, which a second reader, a model, pointed out |

**Cost.** An app can hold up to 128 MiB beyond its limit after a wake, and its commands up to 1 GB of files in each `/tmp` that they keep. The app gets that room only at format level 8.

**Tests.** `TestWhatCommandsLeaveInTmpCostsNeitherLaterOnesNorTheWokenApp`, `TestCommandsKeepTheFoldersOfFewVersions`.
