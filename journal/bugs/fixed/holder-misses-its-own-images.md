# An orderly stop can empty an app's cache, if the standby is looking for a home as the images reach it.

Status: fixed. Rank B.

**Found by** [the simulation](../../runs/simulation-of-swaps.md), in one seed of 1,000, and traced by a model. It was not seen on real nodes.

**How it showed.** A home stopped in good order and copied its images to the standby. A third replica then booted the app.

**Cause.** The standby had asked the home for a request, and was held. A search noted at its start whether its own node had the images, and looked again only if the home said that it was leaving. That answer can be lost as the home exits.
The standby then found that no other replica had the images, told the next one so, and left the wake to it.

**Fix.** A search looks again after each step. That costs a look at the images' list where a step has failed.

**Test.** `TestAReplicaThatGetsTheImagesDuringItsSearchWakesThem`.
