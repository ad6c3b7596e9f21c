# The format level: stamped on every record

Topic: Data and ownership. A stack's format rises with the first record that is written once all its replicas know it.

**Problem.** A replica that meets a record of an unknown kind stops. One that meets an unknown field does something worse: it applies the record, and
drops the field at its next checkpoint. A replica on `5369cf9` lost a release's `Ceiling` that way, and kept the difference through its upgrade. That was found by reading.

## Options

| | Cost to a wake | Why not |
|---|---|---|
| Keep unknown fields as raw bytes | None | Helps only from the next release on. The old replica still acts without the field while it is home, and new kinds still stop it |
| One level for the cluster, raised by the operator | None | A step to forget, and one node that is down holds back 400,000 apps |
| A record of its own, after the claim | One commit, once for each stack | Whatever needs the level must wait for that commit, and a stack that never sleeps needs a timer |
| A field of the claim | None | The first idea. An old replica would skip that field too, and so miss the rise |
| **The first byte of every record** | None | Chosen |

That byte was the record's version, and every release refuses one that it does not know. The owner writes there the lowest level that the
stack's voters and learners have announced, or the stack's own if that is higher. An accepted record raises the state to its level. Once a tenure is at the current level, a record costs two comparisons more.

**Gossip only decides when.** If it is wrong, or an old node is added at that moment, the old node stops at the record. It also refuses a copy, since a raised
state has another first line. That costs redundancy until it is upgraded or replaced, and never a field. Repair passes over nodes that are older than all of a stack's voters.
An old node that calls a new one down writes its row without the level. That can only delay a rise.

**Not mended.** Releases up to `193cba1` announce nothing, so they are all level 4, and a `Ceiling` that is gone stays gone until it is set again. The changelog says so.
The directory's shards have no level: [their one new record](../bugs/fixed/earlier-node-removes-domain.md) has a first line of its own.

## How to use it

- A new field of `ledger.Record`, `ledger.State` or anything within them, such as `app.Release`, gets `level:"5"` and must be left out when zero. Below that level `Append` then refuses a record that sets it, with
  `format.ErrTooLow` and the field's JSON name. `Tenure.Accepts` tells beforehand, so that a deploy fails before it has done anything. A test fails for any new field with no tag.
- With `level:"5,optional"` the owner leaves the field out instead, on every replica alike. Use that for whatever the user has not asked for, so that ordinary deploys and sleeps work during an upgrade.
- A new kind of record, part or volume operation is written only if `Tenure.Level()` is at least `format.Five`. A new rule in `judge` or `Apply` holds only for records whose `Level` is.
- Copies and diffs of a stack at level 4 must stay readable by `193cba1`.

## Each format, and what follows if it cannot be read

| Data | Version | Since | Defined in `internal/` | If it cannot be read |
|---|---|---|---|---|
| Raft log | 4 | `62b2aab3` | `store/group/wal/format.go` | The replica is rebuilt from the others |
| Ledger records and state | By the stack's level | | `stack/ledger/record.go`, `statefile.go` | The same |
| A volume's writes in the log | 1 | | `store/volume/batch.go` | The same |
| A volume's blocks and checkpoint | 2 | `5369cf9` | `store/volume/checkpoint.go`, `cow` | The block is fetched, or the replica rebuilt |
| Directory shards | 2 with a domain that its stack lists, else 1 | `62b2aab3` | `cluster/directory/store.go`, `guard.go` | The replica is rebuilt |
| Node identity and member list | 1 | | `cluster/member/identity.go` | See [cluster.md](../../docs/cluster.md#restarts-empty-disks-and-old-disks) |
| An image's manifest and layers | 2, with packed layers; copies between nodes are still 1 | `62b2aab3` | `engine/image/manifest.go` | The part boots |
| … its working set | Packed pages; S2 pieces are still read | `5369cf9` | `engine/image/records.go`, `hot_s2.go` | The same, unless a layer or the standby has the page |
| … its process state | 3 where a reader of 2 would go wrong, else 2 | `193cba1` | `engine/capture/format.go` | The part boots |
| … its memory layout | 2 with changed file mappings, else 1 | `5369cf9` | `engine/pager/layout.go` | The same |
| … its descriptors and connections | 1 | | `engine/fdstate/state.go`, `host/link/record.go` | The same |
| Releases' files | 1; from level 5 they may borrow from others | | `stack/bundle/store.go` | Fetched from another replica. They are checked daily, when they boot or fail to, for a command, and before any enters a persisted folder |
| The archive | By level, from 5 | `62b2aab3` | `stack/archive/archive.go` | That app is not restored |
| The audit | 1 | Level 7 | `front/audit/line.go` | A damaged line is passed over, and another node sends it again within two days |
| Kept programs and libraries | Plain copies, named by digest | | `engine/kept` | The part boots, if the system's file has changed |

Version 1 is that of release 0.1, `8e5cc0a`.
