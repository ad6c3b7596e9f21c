# In a half-finished upgrade an app had two homes, and lost what it wrote in one.

Status: fixed. Rank A.

Found by the tester of quorums, a model, as `half_upgrade_splits_home`.

**How it showed.** An app kept SQLite in `~`. After a takeover by a node of `193cba1` it saw no rows, and the row that it wrote there was gone after the upgrade.

**Cause.** An upgraded node gave `HOME=/data` at each boot, and nothing in the log told an earlier one.

**Fix.** While a stack is at level 4, every node gives it the home that its release names, or else `/tmp`. A deploy on an upgraded node writes `/data` into the release, in a field that `193cba1` obeys. The next deploy at a higher level takes it out.

**Cost.** An app that is not deployed again keeps `/tmp` until all its replicas are upgraded.

**Test.** `TestAnAppHasOneHomeOnNodesOfBothLevels`.
