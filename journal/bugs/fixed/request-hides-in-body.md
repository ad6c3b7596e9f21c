# A request with forged headers hid in a body that the app did not read.

Status: fixed. Rank A.

**Found by** reading [an earlier fix](../fixed/shared-app-connections.md), and shown by a tester, a model, against Python's `http.server`.

**How it showed.** A `POST` of over 1 KiB whose body was a request with `Tidewell-Schedule` made the app run its job.

**Cause.** Only a small body carried `Connection: close`. On all bodies that header [cuts answers](../fixed/unread-form-cuts-response.md) and [accepted uploads](../fixed/upload-outlives-request.md).

**Fix.** A body also carries it if it begins as the most lenient server's request line does, or its first bytes have the end of one. For a streamed body the end of the head waits until its first bytes tell, at most 1 s, and doubt closes.
Nothing is refused or changed. Holding such bytes back until the app had read the rest was rejected: servers read ahead into a buffer. Sending all bodies in chunks was too: many servers take none.

**Cost.** An app sees a large upload's head only with its first bytes. An upload that begins over 1 s late can be cut by an app that answers before reading it.

**Not covered.** An app that reads a part of a body, answers and parses the rest as a request, which it would do behind any streaming proxy.

**Tests.** `TestABodyThatReadsAsARequestIsTheLastOnItsConnection`, `FuzzARequestCannotHideByComingSlowly`, `TestAHeadDoesNotWaitForeverForItsBody`.
