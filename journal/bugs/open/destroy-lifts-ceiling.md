# A limited token can destroy its app and deploy it again, and so get the default limits in place of lower ones.

Status: open. Rank C.

**Found by** the tester of the operator's tools, a model, at `a942fbd6`.

**Cause.** The ceiling is part of the app's release, and goes with the app. It never passes the defaults that way.

**Not attempted.** The ceiling must outlive the stack, with the token or the name in the directory, and the archive's roster must carry it too. Refusing that `destroy` would break what the manual grants.

**Test.** The end of `othersFilesAndHigherLimitsAreRefused` in `test/ops` is an expected failure.
