# Work that holds sleep off, and is put to sleep on order, sleeps again half done with no wake.

Status: fixed. Rank B.

Found at `193cba1` by a tester, a model. A job of 8 s with a hold of 10 s never ended.

**Cause.** A hold is a time on the wall clock, and ran out while the work was frozen.

**Fix.** The seal notes what is left of each hold, by the time that it names, and that much counts from the wake. A hold that the app rewrites or removes is not affected.
One offset for all holds would have been smaller, but would revive those that had ended. Rewriting the app's files would race with the app.

**Test.** `TestAHoldDoesNotRunOutInASleep`.
