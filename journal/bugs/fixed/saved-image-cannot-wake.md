# A save took state that no wake could rebuild, so the app lost its memory with no stop signal.

Status: fixed. Rank C.

**Found by** the memory tester, a model: `memory/saved_image_cannot_wake`.

**Cause.** A wake puts its own descriptors above the program's highest, which may be the last that the limit allows. And it opened named pipes before it had made their second names.

**Fix.** A save checks that the wake's descriptors fit, and else the part sleeps by a clean stop. Second names are made before anything is opened.

**Cost.** None for other apps. The check uses the limit of the node that saves, so a node with a lower one can still fail the wake.

**Tests.** `TestUnsupportedStateIsNamed` (`descriptor_at_the_limit`), `TestStateSurvivesSleeps` (`named_pipe_that_is_open_by_its_second_name`).
