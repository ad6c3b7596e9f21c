# A chunked answer never ended if the app had stopped reading the upload

Status: fixed. Rank C. It was never released.

**Found by** a tester of the clients and connectors, a model.

**How it showed.** A Node app paused a 50 MB upload and answered 413. The last chunk did not come in 40 s, 10 times of 10. At `5369cf9` it took 10 ms.

**Cause.** Since [an earlier fix](../fixed/upload-outlives-request.md) the handler stays for the rest of an upload, and writes the last chunk itself only if the client is silent. Here the proxy waited for the app, not for the client.

**Fix.** The chunk is written once the body has stood still for 250 ms, for either reason. The upload still goes on. Such an answer now ends after 0.4 s.

**What it could harm.** A client that stops sending once it has a whole answer now does so with a slow app too, as it would without a proxy. The app then sees a reset.

**Not changed.** An HTTP/2 answer below 300 [still waits](../open/h2-answer-waits-for-upload.md).

**Test.** `TestAnAnswerEndsThoughTheAppHasStoppedReadingItsUpload`.
