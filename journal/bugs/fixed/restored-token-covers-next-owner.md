# A restored token covered the next owner of a destroyed app's name.

Status: fixed. Rank A.

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** An app was destroyed, the cluster lost and restored, and the name deployed for someone else. The first owner's token read its variables.

**Cause.** [The fix for free names](restored-token-loses-apps.md) kept such a name without its tenure, so the import granted it like one that never had an owner.

**Fix.** The export lists those names apart. The import gives them a tenure outside the cluster's count, which only the token's own deploy takes. The same holds if the app was restored and destroyed before its token, or destroyed after the cluster had lost the token. Ending the name's present tenure instead would have hit tokens that wait for their first deploy.

**Test.** `TestARestoredTokenDoesNotCoverANamesNextOwner` and `TestALostTokenLosesAnAppThatIsDestroyedLater`.
