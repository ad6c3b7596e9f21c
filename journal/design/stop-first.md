# An app with files stops its old version first

Topic: Data and ownership. Two versions run side by side only while `/data` has no files, and the first file fences one of them.

**Problem.** An app that reads its notes at boot and rewrites the file at each change lost 17 of 68 synced, confirmed writes in one `env set`. A store that takes a lock lost nothing, but no change to its app could succeed.

## When to stop first

| Option | Why not |
|---|---|
| Always | Apps that keep all in PostgreSQL would wait for nothing |
| On request | The default would still lose data |
| If the old version has a file open | The app above holds none |
| If this version has written since its boot | It may write next during the deploy |
| **If the volume holds anything but folders** | Chosen. It needs no stored state, so it holds for old apps and after a restore. Apps with uploads pay until they set `overlap` |

The `release:` line runs after the stop, since it may rewrite the store or need its lock. That adds its time to the outage. Running it beside the old version, and again if it touched a file, would kill a migration half way.

## The first file

A second look after the new version's boot was the first idea. It misses an app that saves only at SIGTERM, whose first file comes after the switch, and a new version that writes its empty state over the old one's first note.
So the volume asks a guard before each change while versions overlap (`store/volume/guard.go`), and `host/overlap.go` tells the versions apart by the caller's pid namespace. The side that did not write first gets `EROFS`.
Killing it would be simpler, but drops its requests and jobs. Holding its call until the other has left would deadlock: the kernel holds the folder's lock. With no guard posted, a change costs a look at an empty map.

**Not covered.** A command from `run` is beside the app on purpose, and is unguarded. A `release:` line is fenced if the app makes the first file during it, but does not fence the app: that would fail uploads for a deploy that may yet be called off. A first write by both versions within the same half minute fails the later one.

## The home

`HOME` was `/tmp`. SQLite there forces a sleep by a clean stop, which empties `/tmp`, so the first sleep deleted every row.

| Option | Verdict |
|---|---|
| A folder in `/data`, with links or mounts for the caches | Every app's first boot would write to its volume, every listing and backup would gain an entry, and programs that want `/data` empty would refuse it |
| `/data` itself, with variables that move the caches | Nothing is made until the app writes. But a tool that ignores `XDG_CACHE_HOME` put its cache on the volume, and PM2's sockets there turned each wake into a boot |
| **That, with links that the volume shows but does not store** | Chosen: `store/volume/detour.go`. They are never listed, a real entry wins, and only processes with the default home see them. The folder in `/tmp` is made at the first look, so a wake rebuilds none that is unused. A link cannot be deleted |

`/etc/passwd` agrees, since Java and ssh ask it. An app that sets `HOME` gets no cache variables: it may keep gigabytes of models there on purpose.

**Tests.** `TestVersionsShareNoFiles` in `test/e2e` has each order of first writes.

## A first file during a deploy

If `/data` gets its first file during a deploy, only the version that wrote it may go on writing, and the other gets `EROFS`. If that is the new version, it boots again once the old one has gone.
If it is the `release:` line, deploy again.
