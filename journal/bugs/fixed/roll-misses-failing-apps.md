# `roll` spreads a change that breaks apps to every node, and says that all is well.

Status: fixed. Rank B.

**Found by** a tester, a model, in 3 of 3 runs at `3674944e`.

**How it showed.** Each node came back without a folder that the apps needed. The roll went on while `ls` listed two of them as failing, broke the last good node, and ended with 0.

**Cause.** It asked only the nodes of the present turn, which have just handed their awake apps away. Only an awake app's home knows that it fails.

**Fix.** Before and after each turn it hears every node that is not listed as down, and stops at any app that was not failing when the run began. A node that does not answer is waited for.

**Cost.** Two or three calls to every node for each turn. On a large fleet an app that breaks by itself also stops the roll, and the same command then goes on.

**Test.** `TestAppsThatFailOnANodeOfAnEarlierTurnStopTheRoll`.
