# Under mixed faults, requests have gone unanswered for 45 s.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 35.

**How it showed.** One run left 19 such requests, and its cold starts took 13 to 15 s. It has not repeated.

**Cause.** Not known. Cgroups left by dead nodes are suspected.

**Test.** None: no way to bring it about is known.
