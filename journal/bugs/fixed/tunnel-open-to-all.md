# Every user of the client's machine could use an open `tunnel`.

Status: fixed. Rank B.

**Cause.** The servers have no password, and the tunnel's port asked for none.

**Fix.** The printed URL has a random password, which the client asks for in the server's own protocol before it dials the node. So a stranger wakes nothing, and older nodes need no change.
PostgreSQL's request to cancel has no password but a session's key: it passes, alone, while a session is open. `psql` and `redis` already used a socket in a private folder.

| Considered | Why not |
|---|---|
| A Unix socket | JDBC and most graphical clients cannot use one |
| Letting the same uid in | It needs another call on each system, and any program of that user's that forwards connections would be a way in |
| Passwords in the servers | Sleeping images and apps' own URLs have none |

**What it could harm.** A tool with a saved port and no password is refused. `TIDEWELL_TUNNEL_PASSWORD` gives it a lasting one.

**Tests.** `TestOnlyItsURLLeadsIntoATunnel`, and those of `user/login`.
