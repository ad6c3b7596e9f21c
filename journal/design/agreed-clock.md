# A node dates and deletes by its neighbours' time

Topic: The cluster and its front. One clock for each node, checked against up to four others, with a best guess, an earliest and a latest time.

**Problem.** Points and a fork's expiry already asked the stack's replicas for the time. Usage, the audit, tokens and the archive did not, and [one wrong clock spoiled a year's bills](../bugs/fixed/wrong-clock-spoils-bills.md).

Only the last way was built, so the others have no measurements.

| Way | Why not |
|---|---|
| Ask the replicas for each report | A round trip in every sleep, and nothing for tokens and the audit, which have no replicas |
| Ask only if the time looks odd, as points do | A report that follows a long sleep looks just like one from a fast clock |
| Fold rows by their number, not their age | It needs no clock, but the report is still filed in the wrong month, and every sparse book grows to the full 4 KiB |
| **Keep one verdict for the node** | |

**How it stays cheap.** A verdict holds the wall clock and the monotonic one. While their difference stays within a minute, no jump has come, so a clock that was agreed is read without a question, and is checked in the background at most once a minute. A jump, or an answer that differs, makes the reader wait for a new verdict. At first silence did too, which would have added a second to each seal of a starved node.

**Three readings,** since the safe side differs. Dating takes the best guess, which without a majority goes on from the last agreed time. Deleting takes the earliest time, and there is none if nobody confirms one. A token takes the latest time that any node has given.
One witness that agrees is not enough among five: two clocks that are wrong alike would confirm each other.

**A lone node** cannot tell a jump from downtime. It deletes by its clock less the time that it has not lived through, as its points do.

**Not covered.** Errors under a minute. A node that is a month ahead forgets which groups were destroyed and which nodes were retired. Neither deletes data.
