# Whose `/tmp` a command gets

Topic: Saving and waking processes. A command mounts the app's `/tmp`, unless running commands have another, so that its locks and removals mean what they do on one machine.

**The problem.** The manual gives a command the app's files, and [its `/tmp` was its own](../bugs/fixed/commands-have-own-tmp.md).

| Way | Lock between commands | Clearing a scratch folder | A lock or file of the app's in `/tmp` | Drawback |
|---|---|---|---|---|
| One `/tmp` for the commands that run at a time, with the app's scratch folders | Yes | Yes | No | `rm /tmp/cache/*` still succeeds and does nothing |
| Always the app's | Not across a deploy or a crash, nor before a boot | Yes | Yes | A job can run twice just when a deploy is under way |
| An overlay above the app's | Only among commands | No | Can be read, but not locked or removed | Linux leaves it undefined if the lower layer changes |
| A boot adopts the commands' | Yes | Yes | Yes | A server would find the pid file of the one that crashed |
| **That of a running command, or else the app's** | Yes | Yes | Unless a command has run since before the app's boot | What a command leaves stays |

Only the last was built. The others were judged by reading.

**Wrong guess.** We had thought that a shared `/tmp` must be kept in step with the app's image. It need not: a stack with a command does not sleep, and the mount outlives the version that made it.

**What it costs.** Files that a command leaves are charged to whoever wrote them. At first that was one cgroup of all commands until the next sleep, so that no tenant could pass its limit. [A tester showed the price](../bugs/fixed/commands-files-cost-memory.md), and now only the size of `/tmp` bounds them.
One `npx` can download more than a sleep saves, so the caches of npm and Bun are covered by folders of the command's own. Pointing their variables elsewhere came first, and made `run` show other values than the app has.
