# Caches in the app's folder

Next.js writes regenerated pages over its built ones in `.next/server`, and optimized images to `.next/cache`. Under a read-only `/app` it still answers, but logs an error
each time and optimizes every image again for every request.

## Which folders

| Option | For | Against |
|---|---|---|
| All of `/app`, for every app | Nothing to list; what Heroku does | Every wake pays for the mount. An upload or an SQLite file in the wrong place would work, and be gone at the next deploy. Today it fails at the first write. |
| Writable at a boot, and after a wake only if something was written | Free for apps that write nothing | A first write could come a week later, and fail. |
| **Known cache folders that the release has, and those that it names** | Other apps mount nothing, and mistakes stay loud | A list; and an app that makes its cache folder only as it runs needs `--writable .` |

The folders are found once, at the deploy, and kept in the release.

## Where the changes live

| Option | Against |
|---|---|
| A tmpfs on the cache alone | Next.js overwrites deployed files, so all of `.next` would be copied into every image. |
| An overlay whose upper layer is on the node's disk | A move would take files from under a process that has them open, or remembers them. |
| The same on `/data` | Overlayfs needs more of an upper layer than our FUSE volume has. Each wake would wait for the volume, and two versions would share one layer in a deploy. |
| **The same in memory, saved with the image** | Each megabyte is saved and loaded whole |

So files and memory are always of one instant, and a boot drops both. The layer's size is bounded well below what an image holds: a full cache fails a write, which frameworks bear, and costs no warm wake.

A restore fills the upper layer directly, before anything has looked into the overlay. Replaying the changes with the tenant's rights, as for `/tmp`, would need a recursive delete for each replaced folder.

Overlayfs goes on showing a mapping the lower file after that has been copied up and changed, and a restore would map the new bytes. Such a process sleeps by a clean stop. The test for that first overwrote a
running program, which the kernel refuses; it takes a library. `xino=on` matters too: without it two layers' files can share an inode number in `/proc/PID/maps`, by which a capture tells files apart.

## Owners

A release's files are root's and shared by all apps that deploy them, so a tenant could change none. Making them writable by all would show in their modes. An idmapped mount shows them as the tenant's, but needs a user namespace.
Making one, by way of a stub, took 5.0 of the 6.6 ms that a writable folder added. A namespace can be given its mapping through files that were opened while its process lived, so a node that has needed one keeps blank ones ready.

Medians of 12 wakes of a small Node server, in ms, the apps in turn, three rounds on a machine with a load of 30 (first row) to 190:

| | Claiming the sandbox | The whole wake | The sleep |
|---|---|---|---|
| An untouched `.next`, namespace made on the spot; the same app without one took 2.3 to 2.5 | 9.9, 11.1, 11.0 | | |
| No cache folder | 1.6, 1.8, 1.6 | 33, 40, 20 | 98, 111, 96 |
| An untouched `.next` | 3.3, 3.7, 2.6 | 47, 44, 24 | 115, 120, 91 |
| 10 MB of random bytes in 200 files | 3.0, 4.3, 2.9 | 67, 76, 61 | 240, 274, 209 |

The last row is the price of this design: about 3 ms a megabyte. Paging these files like memory would remove it, and would serve `/tmp` as well.
