# An app that sheds load answered 503 after every wake.

Status: fixed. Rank B.

**Found by** a tester, a model, with NodeBB and Directus's limiter, at `3674944e`.

**How it showed.** The library took the sleep for lag of the event loop, and refused the visitor who had woken the app: for 5 s with `toobusy-js` after a sleep of 20 s.

**Cause.** Clocks count a sleep, and timers that are due run before the first request.

**Fix.** Node's shim empties a histogram of `monitorEventLoopDelay` at the first look after a sleep. That alone would have been worse: Fastify's `under-pressure` takes an empty one for an endless delay. So it shows an idle loop until its next sample.
Libraries that compare clocks in a timer cannot be helped. Those that are known keep the app awake, as a scheduler does, and `deploy` says why.

**Cost.** Each look at a histogram reads one file of `/proc`, and a sleep drops its earlier samples. An app with `toobusy-js` no longer sleeps without `--sleep-anyway`.

**What remains.** hapi's `maxEventLoopDelay`, which is off by default and shows in no manifest, and a shedder that is only an indirect dependency.

**Tests.** `TestTheEventLoopsDelayDoesNotCountASleep`, `TestALoadShedderThatGoesByTheClockKeepsItsAppAwake`.
