# A name's next owner got the last one's build.

Status: fixed. Rank A.

Found by a tester of builds, a model.

**How it showed.** A first deploy failed and its token was revoked. The next token for that name found the first one's secret in its cache.

**Cause.** A cache went by the name's tenure, which only `destroy` ends.

**Fix.** It goes by the token too.

**Cost.** The first build with a new token, or after the upgrade, has no cache.

**Test.** `TestACacheIsForOneTokenAndTenure`.
