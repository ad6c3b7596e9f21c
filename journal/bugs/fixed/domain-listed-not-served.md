# `domains list` kept a domain that was not served, or was another app's

Status: fixed. Rank C.

**Found by** the tester of the everyday verbs, a model: `verbs4/domain_listed_not_served.py`. `5369cf9` has it.

**How it showed.** A client left `domains add` in its first milliseconds, and the list had the domain for good.

**Cause.** An add writes the app's list first and takes the domain second, and the client's leaving ended it in between. A node's crash there does the same.

**Fix.** An add and a removal go on without their client. `domains list` shows only the domains that the app holds, which also covers a crash and lists that are wrong already.

**Cost, and what it could harm.** A listing reads one key for each domain, at most 100, and fails if one of them cannot be read. An entry that a crash left
still counts among the 100 until `domains remove` names it. Adding, listing and removing were tried, also at once.

**Test.** `TestADomainIsNotListedBeforeItIsTheApps` in `test/faults`. Only the script covers the client's leaving.
