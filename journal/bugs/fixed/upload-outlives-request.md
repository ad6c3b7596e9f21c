# An upload that was answered 202 was cut, a broken one looked whole, and an upgraded connection lost its end

Status: fixed. Rank A11.

**Found by** the proxy tester, a model: `proxy/accepted_upload_is_cut.py`, `proxy/cut_upload_looks_whole.py` and `proxy/upgrade_tail_lost.py`.

**How it showed.** A Node app answered 202 and got 20 kB of 200, while the client sent everything without an error. gunicorn stored 40,000 bytes of 100,000
from a client that had reset. A client got 0.2 MB of the 3 MB that an app had sent before it shut down its side.

**Cause.** The proxy took the end of one direction for the end of both, and had one way to close: a plain FIN, whatever had happened.

**Fix.**

- After the response's last byte the handler stays until the body has been sent on (`followUpload`), on both hops. A client that leaves then does not cut what it has sent.
- The app's socket is reset unless the body went out whole (`Response.hangUp`).
- `duplex.Splice` passes each end on and waits for both. Its sockets are set to reset from the start, and to close cleanly only once the other side's end has
  been passed on, so even a killed node does not look like a clean end. Tunnels use it too.

**What went wrong on the way.**

- Waiting in the handler holds back the last chunk of the response, which net/http writes only on return. A client that waits for it before sending more would
  hang. So after 250 ms of the client's silence the proxy writes that chunk itself. At first it then closed the connection, [which broke the next request](../fixed/early-answer-breaks-next.md).
- The proxy used to add `Connection: close` to every early answer, which invites a client to stop sending. It now does so only from status 300 on.
- The tests passed directly and failed by way of a third node: the relay had its own copy loop, with the same mistakes. It now uses the same `Splice`.

**Cost.** A request counts as open until its upload ends, and an upgraded connection until both ends have closed or one has been silent for a minute.

**Tests.** `TestAnUploadGoesOnAfterItsAnswer`, `TestABrokenUploadEndsWithAReset`, `TestAnUpgradedClientMaySendAfterTheAppHasEnded`, `TestAFailureOfAnUpgradedConnectionReachesItsOtherEnd`.
