# The operator's fork of a suspended app gave the customer a running copy, or was refused.

Status: fixed. Rank B.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** The manual says to fork a suspended app to look at its data. The fork joined the account, whose tokens could turn it on and give it a domain. If the whole account was suspended, the fork was refused.

**Cause.** A fork always took its parent's owner, and never its suspension.

**Fix.** Such a fork belongs to no account, and the verb says so. No fork of a suspended app is made in an account. A fork that inherits the suspension was rejected: nobody could read it.

**Test.** `TestTheOperatorsForkOfASuspendedAppIsNotTheCustomers`.
