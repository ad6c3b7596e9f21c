# `env list`, `logs` and `tokens create` succeeded though their output could not be written.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** They dropped the error of each print.

**Fix.** They return it.

**Test.** `TestSmallThingsThatUsersExpect`.
