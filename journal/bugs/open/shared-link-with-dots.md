# A folder that is shared through a link is not found by that name if the link's target goes through `FOLDER/..`.

Status: open. Rank C.

Found by a tester, a model, with `current -> /srv/bin/../v1`. The folder is there under its real name.

**Cause.** The sandbox has the link and its end, but not the folders between.

**Not attempted,** for lack of time. They would have to be made without following any link out of the sandbox's root.

**Test.** `TestASharedLinkMayLeadThroughAnotherFolder` is an expected failure.
