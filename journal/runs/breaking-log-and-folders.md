# Breaking the single sync, the shorter wake and writable folders

Topic: Tests and measurements. The log of format 4 lost nothing. Persisted folders lost data in three ways, all fixed, and a timer's query now loses its race with the first request more often.

The tester is a model, and wrote none of the code under test. The machine's load was between 50 and 570.

## Second reading

| Change | Verdict |
|---|---|
| `damageLog` skips the filler | As strict. Filler took the place of zeros, which it skipped before. In a reused file it still aims at leftovers, as it did |
| Three counts of syncs went from 2 to 1 | Stricter: two are exact and one is an upper bound. Frames beyond the filler are still held to 2 |
| `TestDamageIsNeverTakenForATornTail` skips the filler | Stricter, since it now spoils a frame's padding too |
| `TestARestartedNodeRegainsTheNumbersThatAreFree` is tagged `long` | Rightly: any mount on the machine can take its numbers. It passed three times, after 147, 7 and 1 tries. It is newer than the last release, but CI now has no test of regaining, and none covers the check that a node is alone |

## Found

| What a user does | What came | Now |
|---|---|---|
| The app makes `db/app.sqlite3` in a persisted folder. A later release ships a developer's `app.sqlite3-wal`, without its database | It was put beside the live file with no notice, and 100 rows became the developer's one | **Fixed.** A file that is named after one of the app's is set aside. A store's stray file with an unrelated name is still added |
| Copies the app's file into the repository, deploys, and rolls back | The first release's empty file replaced the app's, with no notice | **Fixed.** It stays the app's. So do files that a merge had copied before it was cut short |
| `--scratch d/cache` while `d` is persisted | `d` was taken off and its files hidden, with a notice | **Fixed.** It is refused |
| Asks a node that has no quorum | The loop device of the refused claim stayed until some volume on the machine was unmounted | **Fixed.** It goes after 2 s |
| A due timer runs `SELECT 1` and then sets a variable | The first request saw the old value in 3 of 12 wakes, against 0 of 12 at `3e58dfab`. With an `INSERT` it did in all 12 | Not changed. A thread that waits on a socket has always counted as caught up, as it may wait for ever, but the database used to be running by then. The manual now says so. `193cba1` ran no due timer |
| A deploy fails | The files that its release added stay in the persisted folder. Those that it replaced are put back | Not changed: no release deletes a file |

## Held

- **The log alone.** 2,000 seeds of 20 processes each mixed notes, appends, rewrites into reused files and failed calls, with power losses that keep a random subset of sectors. After each loss the end was also flipped, zeroed and cut, once with a header's copy gone.
  No promised entry went silently, and no torn write read as damage. `TestNoSeriesOfFaultsLosesAnEntrySilently` keeps eight seeds, of which seven fail without the filler's rule. The author's test has every subset for one frame.
- **Rolling upgrades** from `193cba1` and from `3e58dfab`, under a writer that syncs. Then four times all nodes were killed, and one log's last frame zeroed or cut off. None of 9,809 and 8,353 confirmed writes was missing, and an old image woke.
- **Earlier finds.** `bad_sector`, `bad_sector_follower`, `bad_sector_wal_cut`, `mend_fails_wal_cut`, `fsync_earlier_write`, `known03_unseen_rollback` and `old_disk_from_one_node` say "right". The third could not lay out its disk at its first try.
- **Six refused claims**, twice. No timer ran, and the image woke afterwards. Once the pool had filled, descriptors, goroutines, processes and mounts stayed level.
- **Timers** that only compute ran before the request in 24 of 24 wakes. One that closed a connection to the database at each wake caused no boot.
- **Folders.** Open, mapped and deleted files and a SQLite log lasted through sleeps and moves. Persisted files lasted through a restore to the same app and to another, a wider path, `none`, rollbacks and a killed home.
- **A link in `/opt` that is pointed outside `/opt` and `/usr`** gives "not found" in `193cba1` too. In both, a restart helps only if the link was given to `--share`. It is no regression.

## The merge rule, by a second tester

This one is a model too. It found one more loss, now fixed: [with `--overlap`, a deploy replaced a file that the running version held open](../bugs/fixed/open-file-replaced-in-overlap.md).
Slow and failing `release:` lines now lose no write, with the app awake or asleep, and with or without `--overlap`. Reading the two earlier fixes showed no other hole.

| Changed test | Verdict |
|---|---|
| `TestEnvironmentOrder` and `TestServersAreToldToTrustTheProxy` expect the proxy's IPv6 address too | As strict: both still compare whole values |
| `imageBringsItsOwnRoot` | Stricter: it only gained a case |
| `test/known/containers/` is deleted | Rightly. Its one script showed a bug that is fixed, and says "right" when run unchanged. A unit test covered a working folder below `/data`, and now covers one below `/tmp` too |
| `TestWithoutAShardsQuorumDomainsAnswerAndMovedOnesDoNotGoBack` takes a fresh context for its last requests | As strict. They must still get 503, which a request that times out does not. Only the earlier removal's time no longer counts against them |

## Not tried

A real disk's power loss, a disk that lies about a sync, folders of container images, and a merge that fills the volume.
