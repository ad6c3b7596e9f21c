# Sandboxes made ahead of time

Topic: Saving and waking processes. Sandboxes are made ahead of time. Stands: yes.

**Problem.** A wake needs a network namespace and, for each of three parts, four more namespaces, a root, a cgroup, a filter and a stub. The prototype paid
1.3 ms for bare namespaces, so we guessed that a pool was a small tuning. With everything that isolation needs, a stack's set takes 10 to 12 ms to make.

Figures are from a shared 32-core virtual machine under other load (`go test -bench . ./internal/host/sandbox ./internal/host`). Medians of the hello app with a
warm page cache, in two runs:

| | Wait for the app's sandbox, ms | Whole wake, ms |
|---|---|---|
| Made on demand, the three parts side by side | 6.0 and 7.2 | 36 and 26 |
| From the pool | 1.2 and 1.2 | 21 and 20 |

The first row is still there, as what happens when the pool runs dry (`--sandbox-pool=-1` forces it). Tearing a set down takes about 3 ms.

- **The pool holds whole sets**, a network with three cells in it, and nothing in them depends on the tenant. A claim writes two lines of `/etc/passwd`, sets limits,
  and attaches `/app` and `/data` as detached mounts, which sends no request to the FUSE volume that the node itself serves.
- **It has a fixed size and refills in lulls.** Sizing it by the number of sleeping stacks would have cost a process per sleeping stack. It starts empty, so a node
  without stacks has none.
- **Eight sets for each core, up to 64.** With 32, the second half of a burst of 64 made its own: 26 ms of CPU each, and a wait of up to 70 ms. A third of that CPU went into forking
  the node, since each stub copies and then closes all of its descriptors. That adds 3 ms to a set for every 5,000. Forking stubs from a small process would avoid it, and was not built:
  it would be one more process that all stacks depend on, to save work that is normally done in a lull.
- **The stub attaches the folders.** A thread of the node's used to enter the cell and then had to end, three times in a wake.
- **Cells copy a template mount namespace**, not the node's, which would pin every other stack's volume.
- **A stub is born in its cgroup.** Moving a process waits for an RCU grace period, so under version 1 the forking thread moves itself, and version 2 has `CLONE_INTO_CGROUP`.
- **Empty cgroups are reused, and only changed limits are written.** Writing all three at claim and at release was 6% of a set's CPU, half of it in setting the CPU
  quota, which visits every cgroup. Claiming three cells went from 1.4 to 1.0 ms. The reuse [was later undone](../bugs/fixed/cgroup-outlives-tenant.md).
- **The app is rebuilt before its volume exists.** The volume comes with the epoch, 6 to 11 ms into a wake. The engine asks before it opens a path, and only a path under `/data` waits.

**What failed.** The sandbox's `passwd`, `hosts` and `resolv.conf` were first bind mounts on the machine's files. Installing a package that adds a user renames a new
`/etc/passwd` into place, and the kernel then takes mounts off that name in every namespace. Nodes starting at that moment died. Each cell now has an overlay on `/etc`.

The seccomp library lets calls of another architecture through under an allowing default, and loses the call's number after it has compared an argument. We found both by
reading its assembler. The filter checks the architecture itself, and chains one small program for each rule.

## What apps see of the node, in detail

| Layer | What it does |
|---|---|
| User | Each stack has a uid of its own above 2³⁰, derived from its identity. If another running stack on the node has the same, it gets the next free one until it sleeps. It has no capabilities, and `no_new_privs` disables setuid programs. |
| Processes | Each part has its own pid, IPC, mount and UTS namespaces. It sees no other process but its pid 1, a stub that belongs to root. |
| Files | The root is read-only and holds what [apps](../../docs/apps.md#files) lists. The app cannot see PostgreSQL's files. `/dev` has six harmless devices. |
| Network | Each stack has a network namespace with no device but loopback, so no packet leaves it. |
| System calls | A seccomp filter; see below. |
| Resources | Cgroups for memory, CPU and processes, a quota on each volume, and a bounded log. A limited token has [a ceiling](../../docs/accounts.md#tokens-without-an-account). A build's folder is measured each second and at its end, and a build is killed before it takes half of the disk's free room. |

A sandbox serves one stack once. Restored processes get the same uid, filter and limits as booted ones.

| Place | Shown |
|---|---|
| `/usr`, `/bin`, `/sbin`, `/lib` | All |
| `/etc` | TLS roots, the time zone, fonts, and the settings of runtimes and libraries: [the list](../../internal/host/sandbox/etc_copy.go) |
| `/opt` | Each folder with a program that is linked into a `bin` or `sbin` of `/usr` or `/usr/local` or has been since the node started |
| `tidewell node --share PATH` | That folder, file or socket. A socket works only if it is named itself. A replaced socket, or a path that was away at the wake, shows within 10 s, and a replaced file after the next sleep. A link on the way is shown too; outside `/opt` its target is shared as of the node's start |

Each stack sees these, and any release that it shares with another, through overlays, so that its file locks cannot block another stack. `/sys`, a file that is shared by itself, and a folder on a file system such as FAT, get no overlay.

[Equal packages](../../docs/builds.md#limits-and-caches) of different apps are one file on the disk. An app gets that file only in place of its own equal one, read-only and with its own inode and times, and `FIEMAP` is refused.
By timing reads, or watching the disk's free room, a tenant may still guess that someone on the node has a package file that it has too, and `/proc/self/smaps` tells it for certain while both have the file mapped. So nothing outside the folders of packages is shared.

The node makes its cgroups beneath its own, under version 1 or 2. Under version 2 it first moves that cgroup's processes into a child named `members`, since the kernel allows none beside limited children.
Under systemd, give it `Delegate=yes`. Otherwise it may lack the `cpu` controller, and then warns, gives no fair shares, and refuses apps with a CPU quota.

The node serves page faults on real-time threads, within a [budget](../../docs/images.md#waking). Where its cgroup allows none, it warns and uses ordinary ones.

An app sees its own cgroup, read-only. Under version 1 it also sees the node's for `cpuset`, without which a JVM reads no limit.
