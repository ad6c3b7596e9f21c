# A stop can spend its time for leaving groups on a move that mends a release.

Status: fixed. Rank C.

**Found by** a review, by a model, at `3674944e`. It was not run.

**Cause.** A stop calls its moves off and waits for them, within 20 s. A move that met damaged release files mended them under the node's context, and so did not end. The group would have kept four voters.

**Fix.** A move that is called off no longer waits for that mending.

**Test.** None: it needs a release so large that mending it outlasts a stop.
