# After a small `POST`, an answer that Jetty broke off reached the client as a whole one.

Status: fixed. Rank B.

**Found by** a tester, a model: a 200 with 9,038 of 20,000 rows, 6 times of 6. Without the platform it was cut.

**Cause.** The proxy put `Connection: close` on every request with a small body, [against requests that hide in it](request-hides-in-body.md). Jetty then sends no chunks, and ends its body by closing.

**Fix.** Only a body that reads as a request gets that header, whatever its size. The rule for small ones guarded nothing more, since a sender could always pad a body past it. It had been [narrowed twice](unread-form-cuts-response.md) for cut answers before, and is now gone.

A second tester, a model, showed the same with a posted `SELECT * FROM`, so `*` counts as a target only before a version. At first it did not count at all, and a second reader saw that `OPTIONS *` with bare line feeds then hid a request.

**Left.** A body that begins with a word and a path, such as `see /help`, still gets the header.

**Test.** `TestAnAppIsNotToldToCloseAfterAnOrdinaryBody`. `TestABodyThatReadsAsARequestIsTheLastOnItsConnection` now has short bodies too.
