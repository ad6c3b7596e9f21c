# A folder that is shared through a link is not found by that name if the link's target goes through `FOLDER/..`.

Status: fixed. Rank C.

Found by a tester, a model, with `current -> /srv/bin/../v1`. The folder is there under its real name.

**Cause.** The sandbox has the link and its end, but not the folders between.

**Fix.** A folder that a link's target enters only to leave it is made too, empty. It is one of the machine's real folders, so no link in the sandbox's root has its name.

**Test.** `TestASharedLinkMayLeadThroughAnotherFolder`.
