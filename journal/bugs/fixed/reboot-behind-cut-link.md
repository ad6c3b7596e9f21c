# A home that rebooted behind a cut link kept its apps down.

Status: fixed. Rank C.

Found by the tester of [the rule for old disks](../../design/old-disks.md), a model, as `reboot_behind_cut_link`. It was never released.

**How it showed.** The apps answered 503, though the other two nodes were a quorum.

**Cause.** Only a direct answer could vouch.

**Fix.** A voter that has answered puts the question to those that are still awaited, and passes their answers on.

**Cost.** About a second at the first wake.

**Test.** `TestAVoucherIsHeardAroundACutLink`.
