# A static site was woken as an app after a short loss of its quorum, and was then `failing` and billed.

Status: fixed. Rank B.

**Found by** a tester, a model, in a record with paused nodes. It had also stopped a `roll`.

**How it showed.** "start app: there is no command to run", for a site that answered 200.

**Cause.** When the quorum did not confirm a site, the node read the release from the empty state that came with the error, and so took it for no site. If the quorum was back a moment later, the wake succeeded.

**Fix.** That error is passed on as a site's. And a wake that finds a site in the log, as one can just after a deploy, starts nothing and has the request look again.

**Test.** `TestASiteIsNotWokenWhenItsQuorumComesBack`.
