# The double activation test held a stack at the wrong step

Status: closed. Rank C.

**Seen** twice on a starved machine: `TestDoubleActivation/sleep.sealing` said "the old copy's seal was accepted".

**No second writer.** The new home's log shows it looking for that seal's images at its takeover, so the seal had committed before. It looked for none of the stack meant for `sleep.proposed`.

**Cause**, by reading and by that log. A trap caught the first stack that came by. Parts are saved side by side, so the stack that was held at `saved.app` could also take the trap for `saved.db` or `saved.cache`.
Each later stack then stopped a step late, and the one for `sleep.sealing` stopped after its proposal.

**Wrong guesses.** The step that points add to a seal, a trap released before the node had stopped, and an idle sleep.

**Fix.** The test arms each trap for one app, as `STEP@APP`. Its assertions, limits and workload are the same.
