# A customer can read a node's address or path in the error of a deploy or command, or in a 500.

Status: partly fixed. Rank C.

**Found by** a tester, a model, in [the dashboard](../fixed/dashboard-misleads.md).

**Cause.** The API passes an error's whole text on, with all its causes.

**Fixed.** A 503 to a limited token names only the kind of outage.

**Left.** An error that ends a stream is written where the caller is not known. And a 500 may have an app's own failure, which its owner needs, or a node's, and nothing tells them apart yet.

**Test.** `TestAnErrorThatEndsAStreamNamesNoAddress`, expected to fail.
