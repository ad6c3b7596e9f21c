# systemd gives a node up after five failed starts

Status: fixed. Rank C.

**Found by** a tester, which is a model, at `193cba1`.

**Cause.** The unit kept systemd's default of five starts in 10 s, and a port that is taken for 8 s uses them all.

**Fix.** `StartLimitIntervalSec=0`. It was checked by replaying systemd's rules, not under systemd.

**Test.** `TestTheUnitNeverGivesTheNodeUp`.
