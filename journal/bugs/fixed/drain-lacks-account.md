# The log drain gave two accounts' lines under one name.

Status: fixed. Rank B.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** One account destroyed `shop` and another deployed it. Their output and requests arrived alike, so a receiver that shows customers their lines would have shown the first one's to the second.

**Cause.** A line had only the app's name.

**Fix.** It has the account too.

**Test.** `TestRefusalsAreLoggedAndAllLogsDrained`.
