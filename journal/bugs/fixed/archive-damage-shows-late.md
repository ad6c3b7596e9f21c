# Damage in the archive showed only at a restore, and a lost object only after an hour.

Status: fixed. Rank A.

**Found by** a model that listed the manual's limits.

**How it showed.** `status` called an app archived whose objects were gone or had rotted.

**Cause.** An object was read back once, and a listing was trusted for an hour.

**Fix.** Each app's chain and files are read once a week, at a moment that its ID fixes, and damage begins a new chain. `status` has the store listed again, so the next one knows of a loss. A node that is down at an app's moment skips that week.

**Cost.** The archive's live chains are downloaded weekly.

**Test.** `TestAWeeklyScrubFindsDamageAnywhereInAChain` and `TestWhatTheStoreLosesIsUploadedAgainOnceStatusIsAsked`.
