# `domains add APP https://...` blamed a variable that is not set.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** It said `bad name ""`.

**Cause.** The client's check of a call's path saw an empty step between the slashes, before the node could judge the name.

**Fix.** The client refuses a slash in a domain first, and says so.

**Cost.** None.

**Test.** `TestAURLInPlaceOfADomainIsExplained`.
