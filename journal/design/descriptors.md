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

## What is kept, what passes, and what differs

SQLite knows an open database by its device and inode numbers. In `/data` both last through every sleep and move, [by means of a loop device](../design/lasting-device-numbers.md#the-volumes-number). On a node without loop devices, an app that has any file open in `/data` sleeps by a clean stop.
So does one with a database open in `/tmp`, which is known there by its header, its locks, or a name that ends in `.db`, `.sqlite` or `.sqlite3`.
In a process that has SQLite's code, any file there counts that is open with `O_NOFOLLOW` and holds a multiple of 512 bytes, as an empty temporary file of Python's does.

| Kept | With |
|---|---|
| Files and folders | Offsets, flags, sharing between processes, and POSIX, OFD and `flock` locks |
| Pipes, named or not | Size and unread bytes |
| TCP on the stack's loopback | Addresses, backlog, options, unread and unsent bytes, half-closes |
| Unix sockets and pairs | Names, options, unread messages, half-closes, `SIGIO` owner |
| UDP | Addresses, options and a pending refusal |
| epoll, eventfd, signalfd, timerfd, pidfd, inotify | Watches, counts and time left |
| memfds and deleted files | Contents, modes, seals and mappings |
| `/tmp` and `/dev/shm` | Files, links, modes, times of modification and access, and the inode numbers of the first 1,024 files and of all that are open or mapped |
| System V segments, semaphores and queues | Ids, keys and contents |

A mapped memfd of 8 MiB or more that allows no seals is part of the program's memory: it has no limit of its own, and only changed pages are written. If the program still has its descriptor,
all of it is loaded before the program runs. ZGC's heap is such a memfd, so a JVM wakes sooner with any other collector.

Some state passes by itself: a connection not accepted yet, descriptors in flight, urgent data, an empty message that was peeked at among others, a message without the credentials that are asked for, or unread packets whose sender is gone or not their pair on a Unix socket, a one-shot epoll watch that has fired on a pipe or socket that is no longer ready, unread inotify events or UDP datagrams, an open file
under a thread's folder in `/proc` or a rare one of an ended process, a `connect` under way, and a large folder outside `/data` that is listed in part.
The stack then runs for a moment and is frozen again, and is stopped only if that lasts for seconds. An idle stack stays awake for it for a minute more.

- Rare socket options, such as the congestion algorithm, are the defaults.
- A TCP connection that has ended for good has another local port. A Unix socket's name is the full, present path of its file.
- A reaped process's open file in `/proc`, such as `stat`, `cmdline` or `maps`, is at its start again, where a read fails with `ESRCH`.
- Pipes, sockets, `/`, and files in `/tmp`, `/etc` and `/dev` get new device or inode numbers and times of birth and change at a wake, even while open. Other files outside `/data` do after a move, and can after the restart of a node that shares its machine.
  A program that polls such a file sees a change. The dynamic loader is given the new numbers of its libraries.
- A deleted file comes back with new times and a new inode number: in `/data` if it was there, or else as a memfd.
- `SO_PEERPIDFD` fails with `ENOPROTOOPT`, as before Linux 6.5. `SO_PEERCRED` is kept. A connection whose listener is gone loses that address.
- During a freeze, and as a page comes in after a wake, a thread is confined to one processor for some microseconds. Other threads can see that, and it seldom can itself. A `sched_setaffinity` in that instant can be lost.
- An edge-triggered epoll watch on a ready descriptor fires once more.
