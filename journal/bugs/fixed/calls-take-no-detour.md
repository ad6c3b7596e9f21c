# `domains remove` failed beside a cut link, since only streams went around one.

Status: fixed. Rank C.

**Found by** a tester, a model. Each try failed after 10 s, and the domain stayed.

**Cause.** The search for an app's home goes around a cut link, and leaves a detour behind. Calls to that home did not take it. Scheduled calls and the undoing of a first deploy are made in the same way.

**Fix.** Every call takes a detour that is known. The third node passes it on once, under its caller's name. Pings, probes, the directory and the search itself stay direct, since they go around by themselves and must learn who is silent.
If a node on the way is too old to relay, nothing has run, and the call goes direct.

**Left.** A call that follows no search, as those of `drain` and `top`, finds no detour by itself.

**Test.** `TestACallGoesAroundACutLinkAndRunsOnce`.
