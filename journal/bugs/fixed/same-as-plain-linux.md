# Late times of access, locks on shared files and visitors from the proxy's address are as on plain Linux or behind nginx.

Status: closed. Rank C.

**Found by** the developers, who are models, by reading.

Each was tried without Tidewell.

| Reported | Without Tidewell |
|---|---|
| A read through a mapping does not move the [time of access](../../design/file-times.md), and other reads do so up to a day late | A mapped file was dated three days back and read through its mapping: the time stayed. A plain read then moved it, and a second did not |
| Locks cross between apps on what has no [overlay](../../design/own-overlays.md) | Two mount namespaces each had a read-only bind mount of one file. `flock` in one shut out the other. `/sys` was not tried |
| [Visitors come from a private address](../../design/visitors-address.md), so pages that an app opens to those are public | A visitor from 127.0.0.9 reached a server behind nginx's `proxy_pass` from 127.0.0.1, the proxy's address |

Nothing was changed.
