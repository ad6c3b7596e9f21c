# A destroyed app came back with its oldest data, if the note of its origin had been lost.

Status: fixed. Rank B.

**Found by** a tester, a model, at `5ca15c95`: `destroyed_copy_revives_origin.py`. It takes two losses: of the app, and after its restore of the shard with that note.

**Cause.** `destroy` ends a copy's origins by the directory's notes. The roster had them too, but only dropped them with the copy.

**Fix.** The roster ends the origins of a destroyed copy that have its name. That counts from the next roster, about 10 s later, and costs nothing.

**Test.** `TestTheOriginsOfADestroyedCopyEndWithItThoughTheirNotesAreLost`.
