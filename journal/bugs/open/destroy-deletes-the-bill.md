# A customer who destroys an app, or lets a fork expire, deletes its usage before it is billed.

Status: open. Rank C.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** After an admin's `destroy`, neither `usage` nor `top` has the app. A fork with `--ttl` needs only the role `deploy`.

**Cause.** The figures are in the stack's own log, and an account keeps none.

**Why it is open.** Nothing was tried. A destroy must hand the book to the account exactly once, also if it is cut short or has no quorum. Until then, read `usage` more often than you bill.

**Test.** None: there is no verb yet that could show an account's figures.
