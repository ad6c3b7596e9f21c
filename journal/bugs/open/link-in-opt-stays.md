# When a link such as `/opt/node` is pointed at a new version, apps run the old one until the node restarts, and none once it is removed.

Status: open. Rank B.

**Found by** a tester, a model, in one trial. `/usr/local/sbin/tt` led through links in `/opt` to `/opt/t-1`. The last link was pointed at `t-2`, and 12 s later the app still ran `t-1`.
With `t-1` removed, the woken app got "not found". `193cba1` ran `t-2` both times. A link inside a shown folder, such as `/opt/u/current`, is followed.

**Cause.** `sandbox.New` calls `runtimesIn` and `linksOn` once, and the template keeps those folders and links. That a restart mends it is from reading.

**A way.** `reshare` could look again, and add the new folder and link to the template.

**Test.** None yet.
