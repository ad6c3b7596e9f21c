# A rewind whose outcome was unknown could be run twice

Status: fixed. Rank A.

**Found by** a review, by a model.

**How it showed.** By reading only. The replica would have to leave during the seal.

**Cause.** The error wrapped its cause, and the API repeats a call that ends in `ErrUnknown`.

**Fix.** The error keeps only its cause's text.

**Cost.** None.

**Test.** `TestAnUndecidedVerbDoesNotPassForOneThatMayBeRepeated`, of the error alone.
