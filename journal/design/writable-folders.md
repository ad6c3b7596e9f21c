# Writable folders

Topic: Data and ownership. Folders of a release are mounts of the volume or of `/tmp`, and a persisted one follows the release only until the app writes there.

**Problem.** Ready-made apps write uploads, databases and caches beside their code, and a release is read-only. Trying public apps showed it at once: each needed links or patches.

| Option, judged by reading | For | Against |
|---|---|---|
| Links in the release, as builds first made for `/tmp` | Nothing to do at a wake | `realpath` leaves the app's folder, which breaks `../` in PHP and Node. All links led to `/tmp` itself, so folders shared their names. The release's own files there were dropped |
| A writable overlay over the whole release | No setting | Its upper layer would be saved at each sleep, or be on FUSE. Nothing would tell uploads from caches |
| An overlay for each folder | The release's files need no copy | New device numbers at each wake, and an upload that came with v1 would vanish with v2 |
| **Bind mounts** | What containers do | The release needs a folder there, so the client and the build add it. Seven system calls for each at a wake |

**Where the files are.** Under `/data/.persisted`, by their whole path. So adding a folder's parent or child, or going from a folder to an image, finds the same files, and backups need no change.

**Files that the release has there too.** Docker copies once, and then hides every later change. We first planned dpkg's rule, file by file: replace what the app has not changed, and add what is new. Two cases on paper lose data that way.
A SQLite file is unchanged while its rows are in the journal, so it would be replaced. And a developer's `-wal` file, uploaded by accident, would be added beside the live database. So the rule is by folder: nothing is added where the app has changed a file of the release,
and nothing is replaced where the app has a file of its own. What cannot be placed is set aside and named. Nothing is deleted, since people bring old uploads along in their first release only.
The cost is that a shipped `logo.png` beside uploads is not updated by itself.

A tester [lost rows in two more ways](../runs/breaking-log-and-folders.md). So a file that is named after one of the app's, as a journal is, is set aside too, and a file that was there before a release brought the same stays the app's.

Git's placeholders are not copied, and no record is written until a file is. Otherwise every Rails app would have a file in `/data`, and [stop its old version first](stop-first.md).

**Who copies.** A second process of the node's program, as the tenant. The node must not wait for its own FUSE mount, and an image may have no shell. The stub makes the mounts, for the same reason.

**An image's home.** Docker takes `HOME` from `/etc/passwd`. Doing so always would make nearly every image's home read-only, for the sake of a `.bashrc`. Persisting it would copy whole package trees to three replicas.
So it counts only if it has more than what distributions and package managers leave, and `deploy` says so.

**Limits.** An app that renames a folder in `/data/.persisted` boots at its next wake, with a new one. If it also makes another of that name, the wake shows that one. With 3,000 files and 73 MB, on three nodes with their data in memory, a first deploy took 11 s, one with a changed file 5.6 s with its upload, and a restart 0.4 s.

## One owner for the whole folder

The rules above lost rows a third and a fourth time: [a copy's journal](../bugs/fixed/copied-database-gets-journal.md), and [a store in subfolders](../bugs/fixed/store-in-subfolders-mixed.md). Each rule guessed which files belong together. Now the record keeps the stock that releases have put there, and a folder that differs from it in any file's name, content or time is the app's for good.

A folder that equals its stock is exchanged whole. These were weighed by reading:

| Option | Verdict |
|---|---|
| Replace files beside a running version, with leases | It may open a file between the look and the rename. Dropped: files change only while no program has the volume |
| `RENAME_EXCHANGE` of the folder | Mounts follow the old folder, and an image's `/data` cannot be renamed |
| **Park the entries, move the new ones in, and record each phase** | Can be undone from any step. Costs room for both sets until the deploy is decided |
| Undo whenever an earlier version starts | A restored backup has a later version's record, and would lose its writes. So a folder that was written is undone only by the deploy that has failed, or [while the bundle beside which it was tried is current](../bugs/fixed/undecided-trial-keeps-files.md) |

Files that the next release lacks were hard to decide. Leaving them puts an old journal beside a new database; removing them loses uploads that came with a first release only. They are moved aside and named, and a release with no file in the folder changes nothing.

## The rules as users meet them

What the image has in `/data` is copied to the volume, given a `VOLUME` there or `--persist /data`; otherwise give `--hide /data`. Once the app has written there, a release adds only empty folders. Each boot and command gets a copy of its `/tmp`, of up to 1 MiB and 256 files; for more, give `--hide /tmp`.

These name up to 16 folders, from the working directory; an image's may be anywhere. Each is a mount, of `/data/.persisted/PATH` or of a folder in `/tmp`, so a rename out of it fails with `EXDEV`.
`deploy` adds an image's `VOLUME`s except `/tmp` itself, Rails' `storage`, `tmp` and `log`, Django's `MEDIA_ROOT` and Next.js's cache. Flags add to the app's list, the file replaces it, and `none` empties it.
A folder that is taken off keeps its files on the volume, and a rollback takes none off that its release has. A static site, such as a maintenance page, keeps both lists for the next server.

A scratch folder begins each boot with the release's files, up to 64 MiB. The pages that Next.js refreshes are kept in `/data/.next-pages`, until another build refreshes one.

Once the app or a command has added, changed or removed any file in a persisted folder, the whole folder is the app's, and no release changes it. Until then it has the current release's files, or the last ones if the release has none there.
To change those, a deploy stops the current version first, even with `--overlap`, waits up to 30 s for running commands, and needs room for both sets. No release deletes a file:

| Under `/data/.persisted`, by their whole paths | Named by |
|---|---|
| `.from-release`: a release's new and changed files, for a folder that is the app's | `deploy` |
| `.from-earlier-release`: files that a later release lacks | `deploy` |
| `.from-failed-deploy`, and then `-2` and on: what a release wrote among its own files before it failed | `logs` |
