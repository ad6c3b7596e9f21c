# An unattended upgrade of the package stopped at dpkg's question about `/etc/default/tidewell`.

Status: fixed. Rank C.

**Found by** a tester, a model, in a scratch root.

**Cause.** The package shipped that file, every operator overwrites it, and one of its comments had changed.

**Fix.** The package has no such file. dpkg leaves the operator's in place.

**Test.** `TestAnUpgradeOfThePackageAsksNothingAndKeepsTheFlags`. It first passed without the fix, because the machine's dpkg was set to `force-confold`. It now refuses such settings.
