# Drafts, spinning and paced writes under an app that checks itself

Topic: Tests and measurements. Some 230 sleeps, moves, stops, kills and power cuts gave no wrong page and no lost write, and showed one waste of disk. Stands: yes.

A tester, a model that wrote none of the code, read what had changed in the wake and the sleep since `9a43125f`, and tried `1d7092e5` on real nodes that shared three cores.

The app is in C. Its threads know what each page must hold, and at random write, undo, discard, move and remap private memory, fork, and fill and punch shared memory. A client meanwhile has it sync 1 MB at a time to `/data`.
After each step the synced files are checked, and after a third of them every page. The memory must outlast any step that does not kill the running stack.

| Run | Steps | Result |
|---|---|---|
| Two processes of 96 MB: sleeps, moves, stops, and kills of the home or the taker in a move | 26 | Held |
| One of 300 MB, so that its skeleton is gathered. Once on a busy machine, and once on a quiet one, where each node read by AIO | 54, 57 | Held |
| Four of 70 MB on four nodes, with drains | 24 | Held. After `destroy` no image stayed open |
| Each node on its own ext4, shut down without a flush: asleep, under writes and in a move | 36, of them 23 cuts | Held |
| Two nodes of `53947997` beside a new one | 19 | Held. Each side woke the other's copies |
| An upgrade from `53947997` node by node, with rows and cache keys | 17 | Nothing booted, and all was there |

**Found.** [A former home kept the dead pages of its drafts](../bugs/fixed/former-home-keeps-drafts.md).

**Seen, and left.**

- Beside a full test suite on the same cores, 4 moves held a request until its deadline, and it got 503 before the app. None of some 35 did on the quiet machine.
- After a small last round, whether the home compacts is a race with its change of phase. If it does, the move returns only afterwards.
- One prune warned of a layer that was already gone. From reading, a compaction that had yielded was removing its own.

**Only read:** the digests that outlast a restart, the rehearsal and the rest after a boot, the renewal of certificates, and saves on a disk that is nearly full. The power cuts dropped the page cache, and not a disk's own.
