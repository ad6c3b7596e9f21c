# The dashboard kept old warnings, hid new ones on a phone, and showed one account's app name to the next.

Status: fixed. Rank C.

**Found by** a tester, a model, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| "No answer" stayed after the node was back | Logs, requests and releases are read only on request | A read that got no answer is repeated |
| A panel was grey, and the reason had scrolled away | A phone's header does not stick | It does while it has a problem |
| The next account saw an app's name in the address | The tab's history outlasts a sign-in | Each entry notes its account |
| A customer read of `TIDEWELL_TOKEN`, and in an outage a node's address | The API's texts were shown as they came | The page has its own words for a bad token. A 503 tells a limited token only the kind of outage |
| "A later one may be missing" after a rewind, with all nodes well | Any later epoch was taken for a lost wake | The title says only what is known |
| No account, and no expiry or switches of a fork | | They are shown, and the account also in each question |
| An empty page on a paused node; "400" for a control character | | "Signing in", and the words for a bad token |

**Left.** A deploy's output is shown as it is, so it may name a flag of the command line. Some errors [still name a node](../fixed/errors-name-nodes.md).

**Tests.** `TestDashboardForCustomers`, `TestOnlyTheOperatorLearnsANodesAddressFromAnOutage`.
