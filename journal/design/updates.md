# Package updates and new kernels

Topic: Saving and waking processes. Nodes keep the libraries that images map, and renew stacks in the background. Stands: yes.

## The problem

An image names the files that it maps by path, size, time and digest. One replaced library made every image on the node unusable at once:
each app's next visitor waited for a boot, and its cache was emptied although nothing had crashed. A stack that was awake during the update
fared differently, by accident: a replaced library was copied into its own image, for good, and a replaced program forced a clean stop.

## Where the old file comes from

| Option | Why not, or why |
|---|---|
| In each image | 100 MB of `node` for each stack, and no shared page cache |
| A hard link | Free, but needs one file system, changes the system file's change time, and follows an overwrite in place |
| A snapshot of `/usr` for each generation | The only one that is consistent for all that a program opens later. It needs a file system that can, or gigabytes |
| **A copy for each content** | About 150 MB a node, made once, in the background, from a descriptor that the save has opened |

Only the last was built. The usual wake must map the installed file, or a node would cache each runtime twice. So a restore stats each
mapped system file first, and takes a copy only where that differs. `BenchmarkIsInstalled` gives 3.3 to 4.6 µs a file on a loaded machine,
so about 0.3 ms for a stack's 80. Trying the installed files first and rebuilding again on failure would cost nothing usually, and a second
rebuild for every wake of the storm that follows an update.

At first the copies began at once, some sixty side by side with a sync each. A node's first sleep can be a hand-over, for which requests are held, and a rolling
restart on an overloaded machine refused one. The open descriptor already holds the content, so the copies now wait ten seconds and go one by one, unless a wake needs them.

## How the program gets it

Mounting the copy over its path looks cleaner than passing a descriptor, but a program that the app then starts would get the old `libc.so.6` with
a new `libm.so.6`, and such a mount comes off when the machine replaces the file again. With a descriptor the process is in the state that
every daemon is in after `apt upgrade`, which packages are made to bear. The next save finds the store's path in `/proc`, and takes the
original name from the image that the process came from.

PostgreSQL is not made to bear it: each session loads modules afresh, and minor releases have changed the structures that they share with the server.
The first version therefore refused a database whose server had been replaced, and let it boot. The test of that got a 500: the app
had woken warm, and used a pooled connection before the database's image was found wanting. Now the modules' folder is kept as one archive
(5 MB) and mounted over the installed one, only when the server itself is a copy. Its digest follows those of the files in the image's list, where
earlier releases ignore it. A server that is awake during its own update still sees the new modules until it sleeps or is renewed.

## The standby

It reads the list from the image that it has received, copies what it has installed, and fetches the rest. At first it did so in the background.
A home that was shutting down was gone before `node` had come across, and the app booted. So a push now ends with a call that returns once the files are there.

## Renewal

A renewal is two ordinary epochs: one whose sleep stops the parts instead of capturing them, and one that boots. The cache's dump is then an
image like any other, sealed in the log and spent before Redis loads it, so the cache cannot go back for the same reason as ever. Restarting the parts inside one
epoch would save a commit, and lose the keys in a crash half-way. All three parts restart whichever is outdated, the app first, so it never meets a reset connection.

Each stack's moment comes from a hash of its id and the replaced file's change time, so nothing is stored and a restart of the node moves no sleeping stack's deadline.
An awake stack counts from when the node noticed, or one that had just been handed over would be stopped again at once.
An app that never sleeps is out for the length of its boot. Starting its successor beside it, as a deploy does, would avoid that for the app but not for the database; it was not built then.
[It has been since](renewing-by-parts.md), and now only the outdated parts restart.

## Kernels

The first half of a renewal gives a stack that runs on any kernel, so `prepare-reboot` is that, for every stack of a node. A node cannot tell at SIGTERM
which kernel it will come back with, and doing it at every restart would turn Tidewell's own upgrades cold. Writing a dump at each sleep would need no
operator, but doubles what the cache writes. Waking images across kernels was not tried: the vdso's code is the kernel's own, and a thread may be stopped inside it.

## What was measured

One pair of `cycle` runs side by side on a loaded machine (six small Node stacks, 36 wakes) cannot tell the builds apart: 1,316 ms of CPU a wake before
(807 to 2,062) and 1,268 after (829 to 1,644), with a p50 of 494 and 495 ms. `storm` was not compared.

`TestAStormAfterAPackageUpdateIsWarm` ran twice. Both times all 100 stacks woke from their images after `libc`, `node` and `redis-server` were replaced, with every key, and all
were then renewed, at about 2 s each on a node. The second run failed in its closing storm, on 503s for a full disk queue, while those `cycle` runs used the same disk.

## A change of kernel could lose the keys

This has since been [fixed](../bugs/fixed/missed-seal-boots.md).

`TestAChangeOfKernelKeepsTheKeys` failed in a full run, then in 1 of 4 runs alone. After `prepare-reboot` of the second node the cache's counter was 1
instead of 6; the database was right. The cause is not known. Not yet checked: whether the data-only image reaches the next home when kernels are
mixed, and whether the later hedge of a push (`c06c26e`) plays a part.

## When a running stack sees an update

A boot or a command sees an update at once. A running stack sees it within a second, or about ten for `/etc` and for files that it has open or mapped.
File watches do not fire for it. A file in `/etc` that the stack holds, or one that is replaced over 30 times, stays as it is until the next sleep.
PostgreSQL is the exception: it sees a copy of the modules of its own build, taken as it boots or wakes. So a new extension is there after its next sleep or renewal.

## When stacks are renewed

| `--renew-within` (24 h) | Who is renewed, one at a time |
|---|---|
| From 10% to 50% of it | Sleeping stacks, each at a moment of its own, [unless they were lately used](rolling.md#the-scenario). A visitor who comes during those seconds waits for the boot. |
| From 75% to 85% | Apps that are still awake, beside their predecessors. |
| From 75% to 85% of `--renew-servers-within` (30 days) | Servers that are still awake. Requests are held, and get a 503 if the boots take over 4.5 s. |

The time counts from the update, or for an awake app from when the node noticed it. `0` renews nothing. A renewal that fails is logged and tried again.
A copy is deleted half an hour after its last image, or sooner with a short `--renew-within`.
