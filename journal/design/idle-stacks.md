# Idle stacks: make nothing until it is used

Topic: Data and ownership. A database or cache is made at its first connection, which cuts an empty app from 113 MiB to 6.7.

**Problem.** Every boot of an app first booted PostgreSQL and Redis. `tidelab bench idle-disk` on `193cba1` gave 113 MiB on three nodes for a sleeping Node server that had stored nothing:
76 in three copies of an empty database, 31 in two copies of the servers' images, and 6.4 in two copies of its own.

## Holding the first connection

| Way | Why, or why not |
|---|---|
| **Steer the port to the node, boot the server, and relay** | Chosen. It was there already, for a server that has crashed. `connect` returns at once, so only a timeout on the first answer can fire. The next sleep joins the two ends, and the relay is gone |
| Drop the SYN until the server listens | No relay. But the kernel tries again only after a second, which is the whole patience of some Redis clients. Not built |
| Hand the server a listening socket | Neither program takes one |

Only a server that was never used is left to its first connection. One that was used comes up before the app boots, as it did: a recovery can take longer than clients wait, and a pool that
was opened during a boot would stay on relays until a sleep, which a busy app never has. A cache beside workers comes first too, since a worker is known by its connection's port.

**Found by reading.** A connection that came between the start of a freeze and the app's stop waited at the node, and was saved as one whose peer is gone. So it was reset at the wake. That could happen
before, after a server's crash. Such a connection now makes the save busy: the stack thaws, the server boots, and all is saved together.
