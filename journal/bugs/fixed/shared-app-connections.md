# One user got another's answer, or ran with another's cookie, over a kept connection to the app

Status: fixed. Rank B1.

**Found by** the proxy tester, a model: `proxy/head_poisons_pool.py` and `proxy/unread_body_runs_on.py`.

**How it showed.** A WSGI app under gunicorn sent a body 20 ms after its answer to `HEAD`. Other users got 502s, or that body as their response, and
then about 900 got the answer to the request before theirs. Python's `http.server` left the body of a `GET` unread, and took it for the start of the next
client's request: it ran one client's path with another's cookie.

**Cause.** All clients shared one pool of connections to an app. A connection counted as clean if nothing was buffered when its exchange ended and a peek found
nothing before the next. Neither sees bytes that come later, or bytes that the app has yet to read.

**Fix** (`front/upstream/reuse.go`, `front/proxy/caller.go`).

- A connection serves one *caller*: one client connection with one `Cookie` and `Authorization`. The entry names the caller to the home in a second value of
  `Tidewell-Forward`, which older nodes ignore and remove. Requests that came through another proxy have no caller, since its connections carry strangers.
- It is kept only after a `GET` without a body that was not answered 204 or 304.
- A request with a body carries `Connection: close`, so that the app does not run a request that is hidden in an unread body.

**What was weighed.**

| Option | Verdict |
|---|---|
| Keep none after `HEAD`, a body, 204 or 304 | Passes both scripts. A `Content-Length` that is too short, with the rest written later, still reaches a stranger, and nothing on the wire tells that response from a right one. |
| Keep none at all | Certain, but every request pays a dial. What it would add is to guard a caller from the excess of its own response, which it would also get with no proxy. |
| `Connection: close` with every body | Node closes as soon as it has answered, which would cut [an accepted upload](../fixed/upload-outlives-request.md). So a `POST`, `PUT` or `PATCH` of over 1 KiB goes without, as does any request of over 4 KiB ([the first limit was too high](../fixed/unread-form-cuts-response.md)). An app that answers one, neither reads it nor closes, and then parses it as a request can still be fed forged headers by that client. No other user is involved. |

A connection that only one caller can use would stall everybody else at an app that serves one connection at a time. So it is kept for 25 ms, not 1 s, and not
after a client connection's first request, which is often its last.

**Cost.** A dial for each request with a body, from a new client connection, after a pause, or through another proxy.
With three nodes, the app and `wrk` on four cores of a busy machine, 48 connections made 2,700 `POST`s a second for 70 s, against 3,700 at `5369cf9` (one run each). None failed.
Sockets in `TIME_WAIT` levelled off at 14,100, in the stack's own network namespace, since the kernel reuses ports on loopback.

**Tests.** `TestWhatAnExchangeLeavesBehindReachesNoLaterRequest`, `TestTheRestOfATooLongResponseReachesNoStranger`, `TestAnAppIsToldThatNoRequestFollowsABody`.
