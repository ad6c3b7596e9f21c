# Idle stacks: make nothing until it is used

Topic: Data and ownership. A database or cache is made at its first connection, and new databases share their blocks, which cuts an empty app from 112 MiB to 6.5.

**Problem.** Every boot of an app first booted PostgreSQL and Redis. `tidelab bench idle-disk` on `193cba1` gave 112 MiB on three nodes for a sleeping Node server that had stored nothing:
75 in three copies of an empty database, 31 in two copies of the servers' images, and 6.4 in two copies of its own.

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

## Sharing an empty database

| Way | Why, or why not |
|---|---|
| Reflinks | ext4 has none |
| A record that names a template by its digest | It would spare the log 22 MB too. But every replica needs that very template before it can apply the record, for ever. Not built |
| Learn the common blocks from the first database that a node replicates | A node that is filled by repair never sees a fresh one, and tenants' blocks could get in. Not built |
| **Each node keeps a stock from its own `initdb`, and a replica points there when it is given an equal block** | Chosen. No record or stream changes, and copies share too |

Two runs of `initdb` differed only in `pg_control`, the statistics file and the WAL, so nodes agree without talking. The checksum only finds a candidate; the bytes are compared,
which also keeps a rebuilt replica off a damaged block. A volume holds the stock by a hard link, as a [fork](forks-of-apps.md) holds its parent's file.

## What each gains

MiB on three nodes for a Node server, without its code. The first and last rows are from three alternating runs on a quiet 32-core machine, and the middle one from one run on a busy one.

| | Nothing stored | One table of 100 rows | The request that makes that table |
|---|---|---|---|
| `193cba1` | 112 | 131 | 80 ms |
| Servers at their first connection | 6.7 | 95 | |
| And the stock | 6.4 to 6.7 | 30.2 to 30.3 | 570 to 670 ms; up to 1.7 s for a node's first, with its `initdb` |

The goal of 5 MiB is missed. All but 0.3 is two copies of the app's image: 2.0 of pages, and 1.1 for the working set, which is stored a second time so that a wake reads it in one piece.
Of the table's 30, images are 19. The other 11 were not looked into.

**Wrong guess.** The first measurement said 75 MiB for an app that had stored nothing. It had counted the copies of system programs that each node makes once, in the background.
