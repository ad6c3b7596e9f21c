# A request that called a sleep off waited for the survey that the sleep was waiting for.

Status: fixed. Rank C.

Found by a tester, a model, within minutes of [wide surveys](../../design/wide-surveys.md), which had made it long enough to see.

**How it showed.** A booted app with 900 MB had touched 150 MB. It was told to sleep 1.2 s after that request, and the next request took 1.3 to 1.45 s in place of 0.04.

**Cause.** A freeze waited for the survey's lock without ending it. A request ends a survey only once it is passed on, and this one was held for the sleep.

**Fix.** A freeze, and a restart of the database, end the survey first. The request takes 0.04 to 0.05 s again.

**Test.** `TestAFreezeEndsASurvey`.
