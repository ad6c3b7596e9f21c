# A hand-over that takes over two minutes succeeds with the stack awake, and the drain then loses its cache.

Status: fixed. Rank C.

**Found by** a reviewer, a model, in the simulation.

**Cause.** The stack stayed away for two minutes from the hand-over's start, while repair allows an hour.

**Fix.** It stays away while the drain's context lasts, and two minutes more. Counting from the hand-over's end was the first idea, but the log and the releases' files are copied after that, with no such limit. A hand-over also fails now if later members have ended it meanwhile.

**Tests.** `TestAStackStaysAwayForAsLongAsItsDrainLasts`, `TestAHandOverFailsIfLaterMembersHaveTakenTheNodeBack`.
