# A destroyed app's usage goes to its account first

Topic: Data and ownership. The book is stored by the stack's ID between the last seal and the first deletion, so handing it on twice changes nothing.

**Problem.** Usage lived only in the stack's log, so [a destroy or a fork's expiry deleted the bill](../bugs/fixed/destroy-deletes-the-bill.md). The stack and the account are in two logs, and any node may die between them.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| When | After the last seal, which makes the book final, and before any replica is deleted. If the account cannot take it, the app stays sealed and the destroy fails | Before the seal the app still runs. After the deletion a crash loses it |
| Exactly once | Stored under the stack's ID, and replaced only by a copy from later in its log | Adding it to a total needs a mark in the stack, in a second log |
| Where | One entry for each account, beside the account's own | In that one, each call with a token would read it. A key for each stack grows without bound, and a sum of several keys cannot be made in one step |
| The bound | Over 32 KiB, which is 200 to 300 short-lived apps, the older half is added up as `(earlier)` | Dropping them by age loses bills |
| A node that pauses, and hands a book on after that was summed | A book is taken only while its stack has the name, and summed only afterwards. The name is read between the entry's read and its conditional write | A list of the summed IDs is the unbounded thing again |
| Reading | The closed books, the open ones, and the closed ones again. If a sum came between, it starts over | With one look, an app that goes meanwhile is counted twice or not at all |
| An app that does not answer | No bill at all | A script would send the low one |
| Full disks | The operator's destroy deletes first, and [closes the book in the room that it has made](../bugs/fixed/short-disk-drops-bills.md) | A destroy is how full disks are emptied |

**What the first plan missed.** `State.Usage` is final at the seal, but not whole: a site's requests wait up to 45 s in each replica's memory, so a site that lived for 40 s would have been free. A destroy now has the replicas commit those first.
A failed first deploy is deleted by another path, and has run the customer's code for as long as that took to fail. It is billed too, but goes on if the account cannot take it, since the name must be free for the next try.
A book carries its last disk size forward for ever, so closing it enters a size of zero.

**Limits.** Only [an account's sum is archived](../bugs/fixed/restored-cluster-has-no-bills.md). `destroy --lost` hands on whatever copy answers. In `(earlier)` the peaks add up period by period, which can be less than the sum of each app's peak.
