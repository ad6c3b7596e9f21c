# The archive fell behind for an object in cold storage, a slow completion, or parts of unequal size.

Status: fixed. Rank C.

**Found by** a model, from the stores' manuals. The first two were run against a stand-in, and no real store was tried.

| What a store does | What happened | Now |
|---|---|---|
| S3 refuses a GET of what a lifecycle rule has moved to Glacier | Each upload first asks for the release's files, so the app's uploads ended | A cold object is sent again, like a lost one |
| R2 wants all parts but the last to be equal | Parts doubled at number 1,000, so nothing over 15.6 GiB was taken | One size for each object, from its volumes' size, with room for twice that |
| S3 may take several minutes to complete an upload | After 2 minutes the object was sent again from its start | A completion gets 30 minutes |

**Cold objects.** Counting one as present would have cost no upload, but `status` would call an archive current that no restore can read. For the same reason each upload, and the hourly look, asks for the chain's first data, which goes cold first. That is one more GET.
The storage class in a listing was not used, as it does not say whether the object can be read. A restore never takes a cold object for a lost one: it would settle for less than the archive has.
Nor is a cold roster overwritten, since it may list what the cluster has lost. It is rewritten so often that only a cluster that was off for days can meet one.

**Parts.** Equal parts up to number 9,000 and larger ones after would need no estimate, but stop R2 at 140 GiB and S3 at 1.1 TB.

**Completion.** Counting the spaces that S3 sends as progress would not help a store that sends none. The client's own limit of a minute for a response's header is gone for the same reason.

**Tests.** `TestAChainInColdStorageIsBegunAnewAndStillListed`, `TestAllPartsButTheLastAreEqual` and `TestASlowCompletionIsNoStall`.
