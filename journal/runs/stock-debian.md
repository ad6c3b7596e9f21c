# Running on stock Debian 13

Topic: Tests and measurements. What broke on Debian 13.

Everything was written on Debian 12 with Linux 7.3, cgroup v1 and no systemd. To find what depended on that, the README was
followed in a fresh Debian 13 root, and install.md on three QEMU guests with Debian's Linux 6.12 and systemd. The guests were
emulated, so none of their timings mean anything.

The guess was that capture and paging would break on the older kernel. They did not, nor did the cgroup v2 code, which had
been tested only on paper. An image kept its memory through a package upgrade and a reboot. The faults were in the surroundings:

| Seen | Cause | Choice |
|---|---|---|
| An app with `--memory 128M` allocated 200 MB and lived | With swap, a memory limit only moves pages there | No swap for parts. Counting swap in the limit would leave an app slow instead of dead, with nothing in its log. |
| No node would start from a shell under a plain service | systemd withholds the `cpu` controller there | Warn, and refuse only CPU quotas. Enabling it in the cgroups above would be writing to what systemd owns. |
| `attach /data: no such file or directory`, though `doctor` was content | Under `chroot`, entering a mount namespace leads to the machine's root, not the sandbox's | Refuse. Changing root again in each cell would leave the machine's files in its namespace. |
| `make root read-only: device or resource busy`, now and then | A child forked by another thread held a file of the new root open for writing | Hold the fork lock while writing. Without it the new test fails within 0.2 s. |
| Capture's tests refused Node | Debian 13's Node uses io_uring if it can | The tests deny it, as the sandbox always did. |

## A process must not open files on its own mount

On that 6.12, a parent stays in `vfork` while its child closes descriptors, and closing a dirty FUSE file waits for the server.
Go cannot stop a thread in `vfork` for a garbage collection, and has by then stopped the server's threads. A loop of write, fork
and collect hung for good on 6.12, and ran 1,851 rounds in 4 s on 7.3. The node is safe only because it leaves every file on a
volume to a helper process, a rule that was made for another reason.

## A second pass, and the first upgrade

The README was followed again in a new root, with a gunicorn app that keeps each note in a row, a file and a cache key and compares
the three. `make demo` took under 3 minutes with its installs, and `make test` passed in one run. The root was made by `debootstrap` and
entered with new mount and PID namespaces and `pivot_root`. Give it cgroups of its own too: a node names its cgroups by its pid, and
clears away the empty ones whose pid it cannot see.

The same app then went from release 0.1 to the new log and image formats, on Debian 12:

| Way | Rows and files | Memory and cache |
|---|---|---|
| All nodes at once | Whole | Kept |
| One node at a time, under writes, none of which failed | Whole | Kept |
| After `kill -9` of every old node | Whole | Kept by the app that slept |
| A drain from a new node to old ones | Whole | Lost: 0.1 cannot read the image |
| Every node back to 0.1, and forward again | 503 meanwhile, then whole | Kept by the apps that did not wake on 0.1 |

The fear was the last case: a replica that cannot be read is rebuilt, and three that did so together would lose everything. But 0.1
tells a newer format from damage, and leaves it alone. The changelog gives the last two cases as upgrade steps. Nothing told which
build a machine had, hence `--version`.

## Apps that nobody had tuned for

A third new root ran four apps written from the manual alone: Django under three gunicorn workers, Express with Sequelize and 200,000 model
objects, FastAPI with a WebSocket, a timer and SQLite, and Next.js built by `--build`. Each answer compared its counts in PostgreSQL and Redis.
All four ran unchanged. Two faults showed that no test had:

- A [restore](../design/releases.md) left the app writing to its deleted SQLite file. The test had looked at `/data` through `run`, never through the app.
- Django's first wake was quick and the next five were not. Its workers were guessed to be [broad](../design/broad-working-sets.md), so their surveys were
  set aside. Light requests then refuted the guess, and nothing was left. A measure of only the first and a late wake would have missed it.

| Django, 3 workers (5 shared cores, warm page cache) | Wakes 1 to 6, in ms | Faults in wake 2 |
|---|---|---|
| Surveys set aside | 119, 324, 270, 243, 115, 325 | 724 |
| Surveys trusted | 113, 73, 68, 61, 58, 57 | 9 |

## Not the product

Two guests panicked with `Oops: int3` in the scheduler, one of them 4 s into its boot, before any of this code ran. Both look like
multi-threaded QEMU 7.2 running kernel text that was being patched.
