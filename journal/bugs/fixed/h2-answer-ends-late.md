# A response to an open HTTP/2 request ended 30 s after the app had closed

Status: fixed. Rank C. It was never released.

**Found by** a tester of the proxy's fixes, a model: `clients2/h2_answer_ends_late.py`.

**How it showed.** The client kept its request open, and the app answered and closed. The response ended after 30 s, and at `5369cf9` after 9 ms.

**Cause.** Since [an earlier fix](../fixed/upload-outlives-request.md) the handler stays for the rest of an upload, and an HTTP/2 response ends only with its handler.
Only a failed write showed that the app had gone, and a silent client causes none.

**Fix.** While the client is silent, the proxy looks for the end of the app's connection (`Response.IsDeserted`). A home passes that on by ending its side of the entry's stream.

A FIN is not enough: an app that ends its answer by shutting down its sending side may still read, and its upload would have been cut again. So the node asks the
kernel whether a process still holds the other end (`Net.HoldsOtherEnd`).

**Cost.** Such a response ends after 0.3 s. If the app neither closes nor gets the rest, it still ends only after 30 s of silence: net/http cannot end it and go on reading.

**Tests.** `TestAnOpenHTTP2RequestEndsWhenTheAppHasAnsweredAndClosed`, `TestAPausedUploadGoesOnToAnAppThatHasOnlyStoppedSending`, `TestAnAppThatStopsSendingIsToldFromOneThatCloses`.
