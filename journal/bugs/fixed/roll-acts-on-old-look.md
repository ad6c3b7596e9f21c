# `roll` restarts a node beside one that has died since it last looked, or beside a short disk.

Status: fixed. Rank C.

**Found by** a tester, a model, in 4 of 5 and in 2 of 2 runs at `3674944e`.

**How it showed.** A node died while another saved its apps, and the roll rebooted that one 29 s later. In the other case 172 of 619 inserts failed, since the quorum that was left had a short disk.

**Cause.** The roll looked once, before `prepare-reboot`. And the question whether a node can be spared left room out.

**Fix.** It looks again just before the command. `seats.CanSpare` refuses where an app has a quorum of disks with room now, and would have none without those nodes.

**Tests.** `TestARollLooksAgainAfterItHasPreparedAReboot` and `TestANodeIsNotSparedBesideOneThatCouldNotStandIn`.
