# A Java app with its own `HOME` kept its files in `/tmp`, and lost them at the next boot.

Status: fixed. Rank A.

**Found by** a tester, a model, with an image whose `ENV HOME` was its `VOLUME`. 3 runs of 3.

**How it showed.** Three synced orders in `~/.shop` were gone after `restart`.

**Cause.** Java takes `user.home` from `/etc/passwd`, and not from `HOME`. [The first fix of this kind](home-database-lost.md) wrote `/data` there if `HOME` was just that, and `/tmp` for any other value.

**Fix.** The file has the value of `HOME`. One with a colon or a line break cannot stand there, and gives `/nonexistent`, where a write fails.

**Cost.** A Java app whose `HOME` is read-only could write in `user.home` before, and now cannot. Its log names the `--persist` to add. We did not keep `/tmp` for that case, since the node cannot tell a cache from orders.

**Test.** `TestThePasswordFileNamesTheAppsOwnHome`.
