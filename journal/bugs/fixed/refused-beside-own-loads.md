# Requests were refused while the node loaded their app's heap from a good disk.

Status: fixed. Rank C.

**Found** by a storm of apps in four runtimes, on a host with steal. Three next requests got 503, "the disk had no room", with no fault.

**Cause,** as the door's model shows it; the storm itself was not repeated. The door took a collection's faults to go on, though a stream was about to end them, and held the app's requests for 3 s. Other apps' loads could also starve that stream.

**Fix.** [Such an app has no backlog](../../design/door-beside-loads.md), and [all loads beside running apps take turns by their waits](../../design/one-feed.md).

**Test.** `TestNoRequestIsRefusedWhileAQuickDiskLoadsItsApp`, which fails without the fix.
