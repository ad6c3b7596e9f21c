# One sync for a small commit

Topic: Data and ownership. Frames are written over salted filler, so a torn one shows by the filler that is left, and no second sync is needed.

**Problem.** [Telling damage from a torn write](../bugs/fixed/last-write-damaged.md) cost a second sync in each commit and each claim. We had [written](log-storage.md) that one sync cannot prove that it finished.
That holds only if nothing is known of what lay there before.

**Design.** A disk writes a sector whole or not at all, which the header already counted on. Frames now begin on a sector, and lie over filler that was synced earlier: the log's salt, mixed with the offset.
The header says how far that reaches. If the last frame fails its checksum and one of its sectors is still filler, it was never synced whole, so nobody was promised it. Otherwise the log is damaged.
A frame that passes the filler's end syncs its mark as before. Filler goes out with earlier frames' syncs, and opening a log turns a torn frame back into it.

| Option | Verdict |
|---|---|
| Zeros as the filler | A zeroed sector, the commonest damage, would pass for a torn write |
| The mark in the same sync, and any bad frame beneath it is damage | Safe, but a power loss of all nodes could leave two logs damaged |
| One sync once all three replicas have the frame | Two damaged copies would outvote the third in silence |
| The mark rides with the next commit's sync | It helps many writers, and not one |
| **Filler** | Chosen |

**What it gives up.** A disk that reports a write as synced and then shows the old content is caught only once the mark has followed, with the next sync or the kernel's writeback. Before, it had to lose two writes.
A disk that leaves a sector half written at a power loss now makes that replica fetch a copy.

**Cost.** Frames under 128 KiB are written twice, once as filler. That was so already while a file grew, and is new for one that is reused. A sleeping log is 24 KiB larger.
3,000 commits of 8 KiB by 16 callers took 1,321 syncs in place of 2,442, and wrote 155 MB in place of 148.

**What it showed.** A follower that was stopped just after a wake did not stay for its stopping home, since it had not yet heard that the claim was committed. Two syncs had hidden that. It now also stays for a loaded log's leader.

**Tests.** `TestAFrameBeyondTheMarkIsTornOnlyIfFillerIsLeft` and `TestDamageAfterAPowerLossLosesNothingSilently` both fail without the rule. The simulation's damage still aims at the last frames, and not at the filler.
