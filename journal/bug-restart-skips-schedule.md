# A restart of all of a stack's nodes across a due time lost that scheduled call

Status: fixed. Rank C8.

**Found by** the tester of everyday verbs, a model. `5369cf9` has it too.

**How it showed.** The nodes were back 3 s after the due time. No call came, and no log said so. The manual drops only calls that are delayed by over 5 minutes.

**Cause.** A node began with the next full minute, and never looked back.

**Fix.** When a node first learns of a stack's schedules, it sees to the due times of the last 5 minutes that came after the release was made. The stack's log still lets only one try through.

**What it could harm.** A node that was away while others made the call can wake the stack once for nothing, before its log has caught up.

**A wrong test.** The first one had five due times fire at once, and hung: the simulation cannot pass time while one goroutine waits for another's mutex.

**Test.** `TestANodeThatStartsSeesToADueTimeThatHasJustPassed`.
