# What a program can notice of a sleep

Topic: Saving and waking processes. The monotonic clock skips a sleep; `/data` keeps its device number. Stands: all but the clock.

## The problem

Erlang's system time was behind by the sum of its sleeps, and tokens that had expired were accepted. We then read every limit in the docs and asked what real program it could mislead.

## Which clocks count the sleep

[Time asleep](time-asleep.md) has since reversed this choice.

A time namespace can shift the monotonic and boot clocks, but not the wall clock. So either the monotonic clock jumps, or its distance from the wall clock does.

| Option | Verdict |
|---|---|
| The monotonic clock counts the sleep | Every derived clock is right. But fixed-rate timers make up for a week of ticks, and Go's and V8's timed collections read the whole heap at each wake. Not built |
| It skips the sleep, and the boot clock counts it | What Linux does for a suspended machine, so runtimes have met it. **Shipped**; the boot clock used to skip too |

That leaves the runtimes that add the monotonic clock to a start time. Two do, of Erlang, Node, Go, the JVM, Python, Ruby, PHP, PostgreSQL and Redis.

| Erlang/OTP 25, after a sleep of 6 s | First answer |
|---|---|
| Default | 6 s behind, for good |
| `+C multi_time_warp`, the default from OTP 26 | 6 s behind; right when asked again 3 s later. It corrects itself on a timer, and the waking request comes first |
| `+c false` | Right. **Shipped.** The price is that Erlang's timers count the sleep |

For Node we could move `performance.now()` or `performance.timeOrigin`. Moving the first would also mend copies of the origin and caches that expire by it. But marks and measures read an
inner clock and would disagree with it, and a monitor of the event loop's lag would see the whole sleep. Moving the origin makes nothing wrong that was right. It needs a file to be preloaded,
and Node 20 under its permission model died on that, so the option is left out where the flag can be seen.

## SQLite had two writers

The docs listed new inode numbers in `/tmp` as a small difference. Thinking about who minds led to SQLite, which keeps a process's locks in a table by device and inode number, because POSIX locks
do not hold between its own connections. Inode numbers in `/data` last, but each FUSE mount gets the lowest free device number. With one stack it is nearly always the same, so no test saw it.
With two that wake in the other order, a connection from before the sleep and a new one both held the write lock.

| Option | Verdict |
|---|---|
| A clean stop whenever a database is open | Every SQLite app would boot at each wake. Kept for `/tmp` and as the fallback |
| Rewrite the numbers in the process's memory | A pair of small integers cannot be told from data |
| Answer `stat` from the node, or preload a library | Slow, or misses static programs |
| Mount as `fuseblk` on an empty loop device with a chosen number | **Shipped** |

Adding a loop device took 0.8 to 1.2 ms of CPU, and removing it 1.1 to 1.7 ms and 30 to 50 ms of waiting. So only an app's volume gets one, and only at a boot or if it holds something.
A second `mount` of a busy block device would show the first mount's files, so the mount is made with `FSCONFIG_CMD_CREATE_EXCL`. The number is a hash of 19 bits. If it is taken, the wake
finds the image's databases on another device and boots the app.

## Two stacks with one uid

A uid is a 30-bit hash, so 400,000 stacks have about 75 such pairs. Namespaces keep their files and processes apart, but they would share the kernel's limits for a user. Claiming uids in the directory
would leave the stacks that exist, and a user namespace would touch every rebuild. Nothing stored holds a uid, so a node leases them, and in that rare case the later stack runs under the next free one.

## The other limits

| Limit | Now |
|---|---|
| A watched file was saved under any of its names | The name must be one that the tenant can reach. The watch also did not wait for its volume's mount |
| An open file whose mode has since changed failed the wake | A clean stop |
| `SEM_UNDO` was lost | A clean stop. `kcmp` shows whether a process has an undo list, though threads get an empty one |
| An `O_TMPFILE` file could not be linked | It comes back as one |
| Unread datagrams were dropped | The program runs until it has read them |
| Timers on the wall clock were late | They are due when they were |
| CPU-time counters start again | Left: the kernel cannot set them, and every program has them |
| `epoll_wait` returns `EINTR`; `poll` waits again in full | Left: a stop and continue does the first too. The time left cannot be read, and repeating `epoll_wait` would make every event loop's timers late |
| A one-shot epoll watch that has fired can report a hang-up | Left: only firing disarms it, and idle event loops hold such watches |
