# A release's file that was dated after 2262 got a time in the past.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead.

**How it showed.** 2400 was unpacked as 1901.

**Cause.** Nanoseconds overflowed, as they [had in `/data`](far-file-times-wrap.md).

**Fix.** Unpacking takes the nearer end of the range, by the same function.

**Test.** `TestAFarTimeInAReleaseDoesNotWrapAround`.
