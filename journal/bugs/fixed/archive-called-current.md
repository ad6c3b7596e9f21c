# The archive called apps current that a restore gave back wrong, or not at all

Status: fixed. Rank B.

**Found by** the tester of the archive, a model, before any release had it. Six were found by reading, and the first five then shown on real nodes. The last was read out of one failed run against SeaweedFS.

| What a user saw | Cause | Fix | Test |
|---|---|---|---|
| A variable that was set on an awake app was not restored, with no lag shown | A deploy's point comes before it. The next came with a write, a sleep or the survey, up to 15 minutes later | With an archive a point follows each deploy, and a release without one counts as lag | `TestAnAppThatIsCalledArchivedCanBeRestored` |
| After the store had lost its objects, a new point was called archived, and its restore failed | A node trusted its last link for an hour, and a release's files for a day. A sleeping app's files would never have come again | Each upload lists the chain and looks for the files, and so does the hourly look | The same |
| A lone node went on from an older copy of its disk. New points were called archived, and a restore gave the abandoned data | Their IDs were below the archive's | A point that is later by time but not by ID, as a quorum confirms, begins a higher range of numbers | `TestTheArchiveFollowsANodeThatGoesOnFromAnOldDisk` |
| An app came back that had been destroyed 30 s before the loss | It had lived between two readings of the roster. That was not written again, so the app looked newer than it | Every reading is written | `TestAnAppThatCameAndWentBetweenTwoRostersStaysDestroyed` |
| A node died in a restore, and a deploy of that name got its `/data` without its database | Nothing marked the half | The directory notes a restore before its first write. A first deploy is refused, and clears it away | `TestNoAppRunsOnHalfARestore` |
| After a shard was made again, neither of two lineages would have had every app's latest point | A node read the lineage only at its start | It reads it every 10 minutes, and begins again under a new one | `TestANodeLeavesALineageThatTheClusterHasLost` |
| A new domain was not archived within the test's patience | The roster's pause was 20 times its last duration, so one slow write put it off for minutes, with no lag shown | The pause follows its size | `TestAThousandAppsComeBackFromS3`; none slows the store on purpose |

**A wrong guess.** `recover` was expected to take IDs back too. It skips 2³² of them, and the archive followed it rightly.

**Cost.** One listing and a few small reads more for each upload, and one roster every 10 s.

**Another way** to have a point follow a release was a timer in the archiver. Its visit could have met an operator's `sleep`, so the deploy's own visit makes the point.
