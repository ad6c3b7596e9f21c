# An expired fork kept its name and domains, and answered 503.

Status: fixed. Rank C.

**Found by** a tester, a model, who killed the fork's home while `--ttl` destroyed it.

**Cause.** The data is deleted before the names are freed, and each replica's watch ended with its data.

**Fix.** A replica that was told of the deletion frees the names too, until that succeeds. If all three die in that second, `tidewell destroy` finishes it.

**Test.** `TestAnExpiryThatWasCutShortStillFreesTheName`.
