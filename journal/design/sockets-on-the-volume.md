# Sockets and named pipes on the volume

Topic: Data and ownership. A rebuilt socket takes over its old file, and a boot removes the files that nothing is bound to.

**Problem.** [The home moved to the volume](stop-first.md), where the engine saved no socket and no open named pipe. An app with one under `~` booted at each wake. The socket's file outlasted the stop, so an app that does not delete it could not boot again.

## Waking

Linux binds only to a free name, and finds a socket by its file's inode.

| Option | Verdict |
|---|---|
| Delete the file and bind again | Each wake writes to the log, needs room, and changes the inode number and the times of the file and its folder. Hard links come apart |
| Keep sockets in the mount's memory only | Every listing, rename and link would need a second kind of name |
| The node tells the mount which files to hide | The names would pass through four layers, and the mount would have to tell the rebuild from a command |
| **The rebuild tells the mount itself** | Chosen: an `ioctl` on the folder. That thread's lookup then misses the socket, and its `mknod` gets the old inode. The kernel asks again before an exclusive creation, whatever it has cached |

Nothing is written, and the volume is mounted only once the image is spent. A socket costs its rebuild three more calls and the wait for the mount; an app without one makes none.
A tenant may use the `ioctl` too, and gains nothing over deleting its own socket. The image has no new field: a name that is not among the saved files of `/tmp` is on a volume. `193cba1` should fail that bind and boot; that was not run.

A save gets the file from `SIOCUNIXFILE`, which follows renames. Only a socket that lives on under another hard link needs a search.
A named pipe needed only a way to tell its type without asking the mount: `statx` with `AT_STATX_DONT_SYNC`.

## Booting

| Option | Verdict |
|---|---|
| Hide every socket that this mount has not seen bound | A closed socket's file would vanish in a sleep |
| Note each socket's sandbox, and delete it with that | Lost in a node's crash |
| **Before a boot or a command, ask the kernel about each** | Chosen. A datagram `connect` is refused only if nothing is bound, in any sandbox, and a live socket sees nothing of it. So those of a command or of the other version stay |

Finding them reads every listing: 8 ms for 100,000 names from the page cache, on a busy machine (`BenchmarkFindSockets`). A cold disk was not timed. A mount without sockets does it once. A stored count would spare that, at the price of a new format.
A running program that deletes a dead socket and binds again, between the last look and the deletion, would lose the new name: Linux cannot delete by inode.

The links for `.pm2` and `.gunicorn` stay. Their sockets, logs and pid files would count as files, and make every deploy stop the old version first.

## What else differs from a home in `/tmp`

`TestWhatSurvivesInTmpSurvivesOnAVolume` runs the engine's scenarios for `/tmp` on a volume, and others use both. Watches, locks, deleted open files and shared mappings wake alike. These do not:

- A file that is open in a way that its mode no longer allows forces a clean stop, as does a socket or pipe that the app has closed to itself. In `/tmp` the rebuild sets modes last; here that would move the time of change.
- On a node without loop devices, any open file forces one.
- There are no extended attributes, hole punching or `F_GET_SEALS`.
- The home is shared. A command, or a second version under `--overlap`, finds the app's live socket in its way.
