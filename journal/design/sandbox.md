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
  quota, which visits every cgroup. Claiming three cells went from 1.4 to 1.0 ms.
- **The app is rebuilt before its volume exists.** The volume comes with the epoch, 6 to 11 ms into a wake. The engine asks before it opens a path, and only a path under `/data` waits.

**What failed.** The sandbox's `passwd`, `hosts` and `resolv.conf` were first bind mounts on the machine's files. Installing a package that adds a user renames a new
`/etc/passwd` into place, and the kernel then takes mounts off that name in every namespace. Nodes starting at that moment died. Each cell now has an overlay on `/etc`.

The seccomp library lets calls of another architecture through under an allowing default, and loses the call's number after it has compared an argument. We found both by
reading its assembler. The filter checks the architecture itself, and chains one small program for each rule.
