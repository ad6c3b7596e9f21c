# One dashboard for the operator and customers, which asks the API what to offer

Topic: The cluster and its front. The page lists a token's calls from `GET /v1/caller`, and reads what is audited only when asked.

**Problem.** An account's token could not open the dashboard: the page asked for the nodes, got 403, and signed out. No call gave a customer the times of wakes.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| What to offer | The API lists the calls that the token allows now, from the table that authorizes them | A table of roles in the page would be a second copy, and would miss a suspension. Trying each call costs refusals, and cannot try a rewind |
| How often to read logs, requests and releases | When an app is opened, and on Refresh. Releases also when the version changes | Each read is a line of the audit. Three reads every 3 s are 3,600 lines an hour, so a tab left open would spend its token's 40,000 in 11 hours, and the token could then not deploy |
| The operator's live log | Only for apps of no account | The page polled every app's. Those lines count against the account's day, and bury its own |
| One app's wakes | A route that names the app, so the usual checks of owner and pattern apply. The role `read` gets a list of allowed fields | Opening `/v1/wakes?app=` would need those checks again in its handler. A wake's failure can hold the app's output |
| When to preview a rewind | At the click | The preview wakes the cache to count its jobs, so showing it beside each point would wake the app by looking |
| A token that is revoked | The page loads itself anew | Hiding the sections would leave one customer's data for the next who signs in at that tab |
| Charts on a phone | Drawn at the window's width | Scaled from 600 to 325 pixels, their text would be 6.5 pixels high |

An action first checks that the app and its release are those that the user was shown. That is two calls, so a deploy between them still passes. Only a rewind's point is checked by the server.

**What went wrong.** Tables of four columns did not fit 375 pixels: the button to roll back was cut off, and a path had ten letters a line. A row's text now has a line of its own, and the test fails if a section or a list is too wide.

**Drawing** took this long in Chromium, with made-up figures, on four cores of a busy machine. Each has three runs, the first into an empty section. An app keeps about 200 points at most.

| Input | ms |
|---|---|
| 31 days of usage, 1 app | 53, 12, 17 |
| 31 days of usage, 1,000 apps | 56, 20, 14 |
| 10 points | 10, 3, 2 |
| 1,000 points | 347, 170, 185 |

An account's usage asks a replica of each app, so the page reads it once a minute. That call was not timed here.

**Left.** Rolling back reads the releases with their variables, as the command line does. The page shows only names, and keeps the answers out of the browser's cache. Only Chromium was tried, and no screen reader.
