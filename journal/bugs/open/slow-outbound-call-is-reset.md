# A sleep resets an outbound call that no request or job waits for, if it takes over 60 s or passes for a keepalive.

Status: open. Rank C.

**Found by** a model that listed the manual's limits.

**Cause.** The gateway cannot read what is said, so a question looks like a last word that needs no answer.

**Tried.** Looser rules [kept idle apps awake for good](../fixed/keepalives-keep-awake.md). [The other cases](../fixed/outbound-call-looks-idle.md) are fixed.

**Test.** `TestAQuestionIsAwaitedForMinutes`, expected to fail.
