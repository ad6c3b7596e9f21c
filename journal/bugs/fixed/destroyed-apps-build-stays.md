# A destroyed app's last build stayed on its node for a week.

Status: fixed. Rank C.

**Found by** the developers, who are models, by reading.

**How it showed.** Its source, and whatever the build had written, lay in the node's `builds` folder. No other tenant could reach it.

**Cause.** The build is on the node that was called, which may hold no replica and so never hears of a `destroy`.

**Fix.** Each sweep asks the directory whether the name is still in the build's tenure, and deletes the build if a quorum says no. A message from `destroy` would miss a node that is down.

**Cost.** A read of the directory for each kept build at each sweep, about every ten minutes. The build stays until then. Archives, points and blocks that forks share are kept on purpose, as before.

**Test.** `TestADestroyedAppsLastBuildIsSwept`.
