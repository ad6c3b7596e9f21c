# A suspension is a record that lets no part start

Topic: Data and ownership. It stands in the stack's own state, which a wake reads anyway, and it does not refuse claims.

**Problem.** To stop a tenant, an operator deployed a page, dropped the schedules and revoked the tokens. That replaced the release, and any token that was left undid it.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| Where it stands | In the stack's log. A wake gains one comparison, and a replica that has missed the record loses its claim, as after any other | In the directory, requests go by hints that may be old. In a release, a rollback or a rewind undoes it |
| What it refuses | Asks that would wake a part, and the start of any instance but [for a reboot](../bugs/fixed/reboot-empties-suspended-cache.md) | Refusing claims, as a destroy does, was the first plan. But a move, a drain, the thinning of history and the resume itself all claim |
| A replica that has missed the resume | Refuses only once a second one agrees on the revision, as for a health check | Confirming would load the log of a suspended app for each visitor |
| An account | A flag in its entry, which bars tokens and new apps, and then a bit in each app | A wake that read the account would need the directory's quorum |
| Two orders at once | Each app's home reads the account's flag itself, one call at a time | Passing the value along lets the slower order win in some apps |
| An app that was suspended by itself | Has a bit of its own | Paying a bill would end a suspension for abuse |
| Getting round it | A limited token cannot destroy or fork the app, or move its domains | Destroy and deploy again would be a resume |
| The archive | [An object of its own](../bugs/fixed/restore-revives-revoked-token.md) and a point follow the record, and each later link has the bits | The roster would have to ask every stack |
| What a visitor gets | 503, with `Retry-After: 60` | A 403 would be a new outcome beside "once or refused", and tells crawlers that the pages are gone |

A first version looked for the suspension wherever an instance starts. A wake does that before its claim has a state to read, and every node crashed. Verbs are now refused where they ask for the instance, and requests before the claim and at their pass.

**The checker** has a load for this and for [owners](accounts.md), `--also accounts`, with the planted faults `owner` and `suspension`. It caught both. Under kills, partitions and pauses, two runs had 197 reaches and 162 visits, and none was wrong. It has no `recover`, which `test/ops` covers.

**What remains.** A customer's fork that is under way as the record commits still ends. `recover` from a copy that lacks the record ends the suspension, like any other of the last writes.
