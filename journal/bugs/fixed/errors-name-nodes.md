# A customer could read a node's address or path in the error of a deploy or command, or in a 500.

Status: fixed. Rank C.

**Found by** a tester, a model, in [the dashboard](../fixed/dashboard-misleads.md).

**Cause.** The API passed an error's whole text on, with all its causes. At first only a 503 was mended: an error that ends a stream was written where the caller is not known, and a 500 may hold an app's own failure, which its owner needs.

**Fix.** The caller now goes along with a stream's writer. For a limited token an outage is named only by its kind. In any other error the node hides what it knows to be a node's: its own folder and cgroups, the members' addresses, and every path in an error from another node. The node's log has the whole text.

**Tests** in `internal/front/api`: `TestAnErrorThatEndsAStreamNamesNoAddress` and `TestACustomerReadsTheAppsPathsAndAddressesButNoNodes`.
