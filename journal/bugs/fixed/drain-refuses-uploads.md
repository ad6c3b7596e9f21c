# A drain refuses a few requests whose body is over 32 KiB.

Status: fixed. Rank C.

Found at `193cba1` by a tester, a model.

**How it shows.** Sixteen clients posted 40 KB each through three drains of the app's home. At `58aac60`, 3 of 49,365 got a retryable 503, and at `193cba1` 2 of 57,187. They should have been served late.

**Cause, by reading.** The entry streams such a body and keeps no copy. So when the old home turns the request away, `canRewind` in `front/proxy/body.go` allows no offer to the new one.

**Fix.** The entry sends such a request with `Expect: 100-continue`, and reads none of the body until the home has let it in. That round trip replaces the one with which the entry asked for the home first.
A copy of what had been sent was the other way, but sockets take megabytes while a home holds a request. A home of `193cba1` answers the field too, and passes it on to the app.

**Test.** `TestAnUploadThatOneHomeTurnsAwayGoesToTheNext`.
