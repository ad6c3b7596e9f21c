# A second reading of the tests that changed after `3674944e`

Topic: Tests and measurements. A model that wrote none of the changes found four that were less strict. All four are undone.

It read every hunk with removed lines up to `9b5a014c`, and three earlier changes that had had no second reader. It ran no test.

| Change | Verdict | Why, or what stands in |
|---|---|---|
| Proxy: a body that starts with a word and `*` no longer counts as a request (`3e0e18c3`) | **Weaker guard** | `OPTIONS * HTTP/1.1` with bare line feeds, then a forged request, gets no `Connection: close`. No test row has it. |
| The manual's shell gets 6 minutes (`0adfbd15`) | **Weaker** | The accounts page had 2. Its assertions are the same. The other two tests were new. |
| `fleet-share`: a sleeper that cannot be moved back (`641165e9`) | **Weaker in one point** | Any lasting error of the move is a note, which the verdict ignores; it was a miss. The wake is still timed, and the proof of coldness is stricter. |
| Chaos: a roll beside an absent node fails only if they share a group | Outdated rule, **one gap** | The old rule failed right rolls. But a log that cannot be read counts as sharing none. |
| A fill may be cut after 10 s (`4cb8995d`) | Right | It is the promise's own limit. Only fills are excused, never a refusal, and three rows test the edges. |
| Proxy: small bodies get no `Connection: close` | Outdated by a fix | No connection is reused after a body, and the test of bodies that read as requests now has small ones. |
| `postdeploy` is shown, not run; a blank variable is required | Outdated by a fix | It wiped an outside database. The test asserts that it does not run. The promise that it runs is withdrawn. |
| An upgrade no longer refuses columns of transaction numbers | Outdated by a fix | Two tests assert that the numbers go on. Six more refusals are expected. |
| A short disk drops automatic points at 32 MiB, not 100 | Outdated by a fix | It pinned the bug. A twin covers 100 MiB. |
| The row "the next crowd needs less proof" is gone | Outdated by a fix | It pinned the bug. Two rows came. |
| A drain with too old a node is refused, and does not wait | Outdated by a fix | It asserts the refusal, the replica that stays, and the drain after the upgrade. |
| `TestRebootsAndDemotions` outlives a lost log in its last step | Eased, follows a fix | Repair now does so too. The checks for loss are unchanged. |
| Damage in the pool: entries are removed first | Outdated by a fix | Same assertions. A new test covers healing in place. |
| RQ's lock is tested beside a tunnel; a build cache is for one app; detect's fixtures; the probe's health path; rolls drop marks | Outdated by fixes | The assertions are kept or follow the new rule. |
| Calls that a drain overtakes: the API in place of `env set` | As strict for the node | The command's own path is now covered only by `run`. |
| Chaos awaits a fill only if the run has fills | As strict | It affects only new tests. |
| Starvation's excuses; a 502 is never excused; a brief stall excuses no boot; replicas must equal the last audit; `TestOutliving`; RQ's and Celery's long tests; the README lists all open bugs; `check-promises` | Stricter | |
| Four expected failures made plain | Stricter | |
| All others: signatures, moved tests, helpers, added rows | As strict | |

## What was undone

- `OPTIONS *` with a version counts as a request again, and has a row in the test.
- The commands of the page on accounts have their 2 minutes back.
- A sleeper that its first home refuses costs a run of `fleet-share` its verdict.
- A log that cannot be read fails the check of a roll.

## Later changes

Another model, which wrote neither, read two more. The tenants' score for the kernel's killer went from 1000 to 500, and their share of a node from two thirds to six sevenths. Both tests follow [a fix](../bugs/fixed/small-node-kills-within-limit.md), and assert the new value exactly.
