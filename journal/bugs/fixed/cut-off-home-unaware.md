# A home that was cut off held its open requests, and ran on, for as long as they were quiet

Status: fixed. Rank C.

**Found by** the tester of the core, a model: `core1/cut_home_holds_request.py` and `core1/cut_home_runs_on.py`.

**How it showed.** A long poll got no 502 within 5 s of the cut. With an event stream open, the old home still ran the app long after the stack had been taken over. Nothing stale left it.

**Cause.** An owner counts silent rounds only while something waits at the gate or for a commit. A quiet request does neither, and a refused one stopped the count with its own deadline.

**Fix.** While anyone is in the stack, its session confirms the epoch once a second, unless a round has just succeeded (`watchQuorum`). A stack with nobody in it is left alone: it has no one to mislead,
and it keeps its memory if the cut heals before it sleeps.

**Cost.** One round a second for a stack with an open request, stream or tunnel. Such a stack now stops after about 10 s without a quorum, as documented, where it used to sit the outage out by chance.

**Test.** `TestAHomeWithOnlyAQuietRequestLearnsThatItIsCutOff`.
