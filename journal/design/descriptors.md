# Descriptors and ordinary programs

Topic: Saving and waking processes. The tenant reopens its own files, from tables of system calls. Stands: yes.

## Who opens the files

The prototype made every descriptor in the engine's process. Here that process is root and serves the FUSE volumes. An image's paths
must not get its rights, and a server killed while it waits on its own mount never exits.

So a saved state becomes lists of system calls that the new processes run as the tenant. No call needs another's result: the kernel hands
out the lowest free descriptor, so each number is known ahead and only checked. Only descriptions that are shared are made once and
inherited. PostgreSQL's backends open their own table files, so no sibling inherits and closes them, which FUSE would see.

At capture, `/proc` tells all that is needed about an open file on a volume. A deleted one, and the path behind an inotify watch, are
looked up by a helper process.

## What /tmp costs

`/tmp` is saved whole inside the image's metadata. The pager cannot serve it lazily, since userfaultfd does not see `read`.
`go test -bench Temp ./internal/engine/fdstate` times the wake of `cat`, with the image on tmpfs, five runs each on a busy 32-core guest:

| In /tmp | Wake, at first | With the call buffer sized ahead |
|---|---|---|
| Nothing | 4 ms | 4 ms |
| 1,000 files of 4 KB | 52 ms | 37 ms |
| 10 MB | 57 ms | 41 ms |
| 100 MB | 440 ms | 322 ms |

A profile showed three quarters of the first wake's time in growing the buffer that holds the calls. Sizing it ahead gained only a
quarter: the bytes are still copied five times, each time into fresh memory.
Pages of zeros are left out, and more than 128 MiB is refused by name.

## Watchdogs that read the wall clock

The idea was to let children run before their parents, so that they check in first. It was not built, for these reasons:

- gunicorn 20 compares the time with the change time of a deleted file. A restore makes that file afresh, so it is safe already.
- Puma's master reads one check-in, then kills every other worker that is a minute late. No order saves more than one worker.

The first long test passed for Puma, wrongly: the app was asleep again before the master's next round, which comes up to 5 s after a wake.
Redmine's requests were slow enough to meet it, and one got a 502. The test now stays awake for 7 s and wants the same workers.

The wall clock has no namespace, and must be right anyway. So Ruby servers load a short file through `RUBYOPT` that moves Puma's
check-ins on by the time slept.

## Redmine defeats a small working set

Redmine under Puma took 3,000 to 6,000 faults and read 300 to 450 MB on every wake, where the small apps take tens of faults. With the
image on tmpfs a wake still took 400 ms, against about 150 ms for the next request. Loading the rest of a small process after fewer
faults brought that to 257 ms over ten wakes. The guess was that each page view triggers a collection. It was wrong: see
[broad-working-sets.md](broad-working-sets.md).
