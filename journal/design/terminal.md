# A terminal for run

Topic: The cluster and its front. The node makes each command's terminal in a file system of its own, and the client goes raw only once the node has agreed.

**Problem.** `run` had pipes, so consoles had no prompt, history or password question, and Ctrl-C ended the whole command.

| Option | Why not |
|---|---|
| `/dev/pts` in every sandbox | A mount more in each wake, and apps could open terminals, which no image can hold |
| A terminal from the machine's `/dev/ptmx` | Tenants could use up those that the operator needs to log in |
| **A new `devpts` for each command, mounted nowhere** | Chosen: `host/terminal.go`. The command gets only the descriptor, as its controlling terminal |

Only the last was built. Its cost: the terminal has no name, so `tty` fails, and programs that make terminals of their own, such as `tmux`, do not run. `/dev/tty` and `/dev/stdout` work.
The seccomp filter now refuses `TIOCSETD`, since a terminal would otherwise open the kernel's other line disciplines to a tenant.

**Earlier nodes** ignore the request. A client that had gone raw at once would then show no echo, and Ctrl-C would do nothing. So the node answers with the window's size first, and without that the client behaves as before.

**The last output.** As with pipes the node waits for no end of file, since the descriptor may have been passed to the app. `TIOCINQ` counts only the 4 KiB in the line discipline, so it reads until nothing is left.
