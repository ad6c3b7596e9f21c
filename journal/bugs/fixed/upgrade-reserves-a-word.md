# After an upgrade, a function that read a column `system_user` gave NULL, and the verb had said nothing.

Status: fixed. Rank B.

**Found by** a tester, a model, with a trigger that then stored NULL.

**Cause.** PostgreSQL 16 reserves that word for a function of its own. A dump quotes the column, but a function's body is only text, and the upgrade found that text unchanged.

**Fix.** The comparison also lists the reserved words in each body of SQL or PL/pgSQL, as each version sees them. So the upgrade is refused, and names the function and the word. A name in quotes or after a dot does not count.

**Cost.** The word in a comment refuses it too, until `--accept-changes`. The app's own queries cannot be checked.

**Test.** `TestARealUpgradeMeetsTheOtherVerbs` (long).
