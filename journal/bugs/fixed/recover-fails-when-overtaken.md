# `recover` could report a failure for a group that it had recovered.

Status: fixed. Rank C.

**Found by** a developer, a model, in one run of a new test on a busy machine.

**How it showed.** "wait for a second copy: replica is behind the one on node ...".

**Cause.** The survivor leads once, to know that a second copy exists. It gives up if another replica has taken the lead first and stays ahead.

**Fix.** That answer shows a second copy too.

**Test.** `TestWhatTwoRemovedNodesWroteIsKeptAsAFork` meets the race, but seldom. No test forces it.
