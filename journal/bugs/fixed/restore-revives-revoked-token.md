# A restore brought back a token that was revoked in the last seconds, and a suspended app served during `recover`.

Status: fixed. Rank A.

**Found by** a model that read the manual and the journal, at `3674944e`.

**How it showed.** A token was revoked and an app without history suspended, and the node was killed at once. In the restored cluster the token worked and the app served. A copy from before its account's suspension served from its recovery until the whole verb ended.

**Cause.** A revocation reached the archive only with the next roster, and a suspension only with the next point. `recover` compared apps with their accounts as its last step.

**Fix.** `tokens revoke` and `suspend` store a small object of their own before they answer, and a restore reads those. An account has one too: a tester found that the first fix left out an account with no app. A revocation is only a name, so damage cannot undo it, and it is removed a day later, after a roster that was read since. Having the keeper save the roster at once was the other way: any customer could then have it read the whole directory without pause.

A salvage reads the stack's account before the copy can serve. If the directory does not answer, the stack is suspended until the verb's last step.

**Cost.** Each takes one write to the store. While the store is away they act, and then fail after up to 10 s with a message that says so.

**Left.** `recover` from a copy that lacks an app's own suspension ends it, like any other of the last writes.

**Tests.** `TestOrdersThatWereConfirmedJustBeforeALossOutlastTheRestore`, `TestASuspendedAccountsAppServesNothingWhileItIsRecovered`.
