# During an upgrade, an old node woke a new image wrongly

Status: fixed. Rank B.

**Found by** the tester of the operator's tools, a model: `mixed_images.py`.

**How it showed.** An app slept on an upgraded node in the middle of a listing of `/data`, and woke on a node of `5369cf9`. The listing ended at 1,022 of 5,000 names, with no error. With a nameless file of `/data` it booted.

**Cause.** New state went into optional fields, or into old fields with a new meaning, and nothing told a reader that it mattered.

**Fix.** A released program can be told only in words that it knows, and it knows two. An image whose state it would overlook or misread (`outgrowsVersion2`) gets version 3, which it refuses to restore.
The seal also names another platform for it, so an old node counts as not having the image: it leaves the wake to a replica that does, and refuses a `move`. The home asks a standby whether it can use such
an image, and goes on to the next if not. All other images are still of version 2.

A new version for every image would have made each stack boot that crosses to an old node. The mode of a nameless file in `/tmp` does not count: many apps hold one, and an old node loses the mode of its own too.

**Cost.** Such an app boots if no upgraded replica has its image, as after a drain onto an old node or a downgrade. The script's `move` is now refused, so it gives no verdict.

**Tests.** `TestOnlyStateThatAnEarlierReleaseWouldMisreadOutgrowsIt`, and with the tag `long` `TestAnImageThatTheLastReleaseWouldMisreadWakesOnAnUpgradedNode`.
