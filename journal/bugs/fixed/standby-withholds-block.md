# A damaged page killed a woken app although its standby had that page, if the standby was an image behind.

Status: fixed. Rank C.

Found by a tester, a model, in 3 runs of 3 for each of two ways. `3674944e` has it too.

**How it showed.** A few cold pages rotted on the home's disk. The app woke before its latest image had been copied, or had slept while its standby restarted, after which that copy failed for good. It then read its memory, got a 502 and booted. The first move of such an app to its third replica failed too.

**Cause.** The standby looked for the block only in the image that the asker named. A block keeps its id from image to image, and the standby had it in the one before.

**Fix.** It tries its other images too. The block's checksum covers its id, so no other version of the page can pass.

Two more ways fell short of the 3 s that the manual gives a good copy to come:

| Before | Now |
|---|---|
| Replicas were asked in turn, so one that hung used up the time | All are asked at once, for a volume's blocks too |
| A standby that was out of reach for a moment ended the app at once | A running app's fault asks again every 100 ms. It does not if all replicas have said no, nor before the app runs, when a boot should not wait |

**Cost.** A second replica reads each damaged block. With a replica down, a request whose page is lost fails up to 3 s later. A wake without damage costs the same.

**Tests.** `TestAStandbyThatIsAnImageBehindGivesTheBlocksThatItHas`, `TestAReplicaThatHangsKeepsNoOthersBlockBack`, `TestABlockMayYetComeOnlyWhileAReplicaIsOutOfReach` and `TestADamagedPageIsAskedForAgainWhileTheStandbyIsOutOfReach`.
