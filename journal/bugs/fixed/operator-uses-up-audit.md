# The operator's calls could lock a customer out for the day.

Status: fixed. Rank C.

**Found by** a tester, a model, by reading, at `3674944e`.

**How it showed.** A control panel that polls an account's logs writes to that account's trail. At 16 MiB in a day, the account's own tokens were refused until midnight.

**Cause.** The account's count was the size of the day's file.

**Fix.** Once the file has that size, the operator's lines in it are counted and taken off. Only what the file has gained is read again.

**Tests.** `TestTheOperatorsLinesUseUpNoAccountsDay`.
