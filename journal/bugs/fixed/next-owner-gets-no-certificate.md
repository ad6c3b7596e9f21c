# An app got no certificate because of the failed orders of its name's last owner.

Status: fixed. Rank C.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** One account's app had ten domains that pointed elsewhere, and was destroyed. Another account took the name, and every handshake failed for an hour.

**Cause.** The budget of orders was kept under the app's name, and nothing in it said which app had spent it.

**Fix.** Each attempt names its stack, as a quorum of the directory knows it, and those of another stack are dropped. The key stays the name: one for each ID would remain after every destroyed preview.

**Cost.** One more lookup for each order.

**Tests.** `TestANamesNextAppHasABudgetOfItsOwn`.
