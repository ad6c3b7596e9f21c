# A drain or an orderly restart cut every event stream that began after the order, however short.

Status: fixed. Rank C.

**Found by** a tester, a model: 15 of 40 answers of 3 s, as a chat with a language model sends them. The same bytes under another content type were whole.

**Cause.** `text/event-stream` was taken for endless, as a WebSocket is, and an endless visit that comes late is not waited for.

**Fix.** Only an upgrade or a tunnel is endless. An event stream is waited for as a slow request is.

**A bug of that fix.** Endless streams on ever new routes, such as `/events/NAME`, used up both reprieves, and then kept every request waiting for 10 s. A second tester, a model, found that. Once all must wait, event streams are now given up, short ones too.

**Cost.** Endless ones delay a hand-over by up to 20 s more, in which new requests for their own routes are held. Long polls have always done that.

**Tests.** `TestAnOrderlyStopLetsShortEventStreamsEnd`, `TestEventStreamsOnEverNewRoutesHoldOthersOnlyBriefly`.
