# An app was put to sleep in the middle of an outbound call, which was then reset

Status: fixed. Rank C7.

**Found by** the proxy tester, a model: `proxy/tls_question_sleeps.py`, `proxy/slow_upload_sleeps.py`, `proxy/slow_download_sleeps.py`, `proxy/later_question_sleeps.py` and `proxy/slow_connect_sleeps.py`.

**How it showed.** Calls ended with `ECONNRESET`: while awaiting an answer over TLS 1.3, in a slow upload, in a slow download, on a kept connection after a pong,
and while the node was still connecting.

**Cause.** The gateway took any incoming byte for the answer, though TLS 1.3 sends its session tickets after the question has left. It timed a question from the first
unanswered byte. And it saw only what it copied itself: not a dial, nor the megabytes that drain from the sockets' buffers.

**Fix** (`host/egress/talk.go`, `stream.go`, `busy.go`).

- A dial and an open DNS query are work.
- The kernel says when the outer socket last sent and what it still holds. A question's 60 s count from its last byte.
- A download is work while at least 1 KiB waits, in the gateway's socket or the app's, and the app has read some within 60 s.
- Whatever the app last said may still await its answer for 60 s, unless a real message came after a pause. No protocol is recognised.

**Keepalives** were the hard part. "Awake for 60 s after any byte" is the plain rule, and under it a heartbeat or periodic telemetry keeps a stack awake for ever.
A limit on size does not separate them either: a repeated HTTP/2 request can be smaller than a heartbeat. So doubt has a budget. It puts sleep
off for one minute, which begins anew with a request to the app, and for one server with the first call to it or an answer that the app had to wait for ([at first it was looser](../fixed/keepalives-keep-awake.md)). A ping and a pong of the same length count as nothing. By reading, the old rule
took each pong for a question, so a server that pinged kept its client awake; that has ended too.

**Again.** Another tester, a model, had a call cut after 70 s of quick ones, and after a slow one to another server. The minute ran from the node's first look, though the stack was busy for other reasons. It now begins
at the first doubt that is not about the first question to a server. That could harm idle apps with heartbeats and a short idle time, which sleep one heartbeat later.
At first all doubt about a new server was exempt, and three such apps then took 104 to 129 s to sleep.

**Limits.** A call that a timer makes to a server that the app calls regularly, after that minute is used up, and that is acknowledged at once, can still be cut. So can one that takes over 60 s, as documented.

**Cost.** A stack that keeps a connection open after a call sleeps up to 60 s after that call, however short its idle time. Each check lists the stack's sockets.

**Tests.** `TestWhatCountsAsAQuestion`, `TestAConnectionThatIsBeingMadeIsAtWork`, `TestBytesThatWaitInBuffersAreWork`, `TestDoubtAboutAnAnswerEndsUnlessThereIsWork`, `TestSureWorkUsesUpNoDoubt`, `TestOnlyTheFirstQuestionToAServerUsesUpNoDoubt`.
