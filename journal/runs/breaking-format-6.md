# Testers against the fixes since `bcf0f1e4`

Topic: Tests and measurements. Three new testers, all models, found 16 faults in the fixes, one of them a loss. Each has an entry, or is a stated cost.

| Fixes | Found | Held | Not tried |
|---|---|---|---|
| Old disks and absent founders | `remove`, as `status` advised, dropped writes that were known to exist; four ways for stacks to stay down | 8,700 writes through old disks, power losses, drains and removals | Vouchers with full or hung disks; larger shards |
| Redis, workers, the archive | Crashes pile up workers; a large cache bars sleep; a crash waits for a job; keys pass for Sidekiq's; a rewind is refused over Redis's size | Rewinds of a durable Redis through kills and wipes; 54 tokens through three restores | Real Sidekiq and BullMQ, S3, domains |
| Builds, sites, the proxy, wakes | Three faults of detection; Next.js now stops first; a refused datagram spoils an image; old temporary files slow a wake | 14 apps woke across an upgrade; 11 health checks; 98 bodies | Overload, HTTP/2, images, LFS, pnpm and Yarn |

**Costs that they measured, once.** A due timer's query of 1.5 s holds the first request for as long. An app with SQLite loaded and an empty temporary file open wakes by a boot.

**Leads, by reading.** A shard that is recovered from an old copy may name a destroyed app again, which a whole restore would then bring back.
If a cluster is lost between the `destroy` of a restored copy and the `recover` of its original, a whole restore may leave that app out. After a lost shard, a whole restore once failed for two apps of 48, for no known cause.

**A lead, seen once.** A test program that got `SIGTERM` hung in `pipe_release`, while its sandboxed program held the pipe's lock in a page fault that nobody served. A killed node may hang in the same way.

## The promises at `e5b2542c`

A fourth tester, a model that wrote no fix, ran `scripts/check-promises` at a load of about 147. Twelve minutes of faults lost none of 41,986 acknowledged writes, and a rolling upgrade from `62b2aab3` broke no promise.
Two timed promises broke under that load: 11 of 82 wakes took over 500 ms, and a drain beside a restart failed 11 calls.
By hand it lost a write in two ways: [a reused address](../bugs/fixed/reboot-awaits-wiped-node.md), and [former members](../bugs/fixed/old-members-revive.md).
