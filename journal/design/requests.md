# Requests, health and stops: answers that were not true

Topic: The cluster and its front. What health checks, deploys, stops and half-closes mean. Stands: yes.

Each of these faults showed in ordinary use, and each has a test that fails on `c14f7b6`.

## Who may say that an app is healthy

The platform answered the health path whenever the app was not running. That took a `POST` for a check, and a crashed app for a sleeping one.

| It answers if | Verdict |
|---|---|
| The app has an image | An app that sleeps by a clean stop has none, and its monitor would boot it after every sleep |
| The node asks the app just before each sleep | A request more for every sleep, which also dirties pages |
| **The seal names the current release for the app, and the last real check passed** | Chosen. A clean stop now records its version as an image does, and the seal one bit. Spending the part removes the evidence, so a crash needs no record. |

A boot passes with any status below 500. Asking for 2xx is more usual, but the path used to be only the platform's: an app may have no such route, or redirect to HTTPS, and must still boot.
The check carries the app's host name, or frameworks that check it would answer 400 without running any code of the app.

## A failed deploy that took effect

`--no-start` recorded the release and then got rid of the old version by a sleep, which a running command refused. The sleep also froze the old version and later threw its image away, so it never got `SIGTERM`.
Sleeping first would have kept both the refusal and the lost signal. The instance now takes the new release and retires the old process as any deploy does, and no step after the commit can fail.

That leaves a commit whose outcome is lost with a node or the quorum. The home asks the replicas. It also tells the client beforehand which release it is making, so that the client can look for it if the home dies.

## SIGTERM

It went to the first process, and that one's exit killed the rest. Behind `VAR=x`, `&&`, a script or npm the first is a shell.

| Option | Verdict |
|---|---|
| Rewrite more command lines to `exec` | Does not reach into scripts |
| Signal the process group | Misses whatever calls `setsid` |
| Signal only the process that holds the port | Misses workers beside it |
| **`kill(-1)` in the namespace, and wait until it is empty** | Chosen. A wrapper that forwards signals makes its child get two. PostgreSQL keeps the single signal, as its postmaster orders the shutdown. |

## Half-close

`net/http` cancels a request at the end of its input, so a client that half-closed got 502 for a write that was applied. A FIN does not say whether its sender still reads.

| Option | Verdict |
|---|---|
| Pass the FIN on to the app | Node's server aborts the request, as ours did |
| Ignore it | A long poll whose client has left keeps the stack awake until TCP's keep-alive fails, and the app hands its message to nobody |
| Ignore it for a fixed time | Gives slow answers a time limit that other clients do not have |
| Write `100 Continue` at once: a closed socket answers with a reset | Legal, but clients that half-close are often scripts that take the first status line for the answer |
| **Write it once the request is 5 s old** | Chosen. A client that leaves sooner is noticed up to 5 s late, and a request that it left while held is still delivered. |

With it, all 6,000 requests that half-closed within 6 ms were answered, and applied once. This and the next section's watch cost a request 16 allocations: an empty request, with its client and app
in the same process on one thread, took 84 to 97 µs against 83 to 89, in four alternating runs on a busy machine.

## A home that is cut off

An owner bears ten silent rounds before it kills its parts, and its open requests waited with it: 10.0 s for a read, and 11.0 s behind a write. Giving the stack up sooner would turn every
short cut into a boot with an empty cache. A deadline on the gate misses an app that is stuck in a commit, and so never reaches the gate. Instead the tenure has a second context, which ends after three silent
rounds and is renewed by the next good one. Requests without a response header end with it, while streams and the stack stay.

## A renewal that dies

The ACME library stores the new key, and then the certificate. A test that stops it at each write confirmed that the mismatched pair neither loads nor is replaced.
Reusing the key for ever would avoid that but end its rotation, and one entry for both would hide renewals from nodes of the earlier release. So the old key is copied aside first, and a load
returns whichever key fits. If none does, the key counts as missing, which also mends a domain that is broken already.

## When a client that has left is noticed

An HTTP/1 client may shut down its sending side after a request, and still gets its answer. A client that has left looks the same until the proxy writes to it.

| The client | The app's connection is closed |
|---|---|
| Resets the connection or its HTTP/2 stream, or closes it in an event stream | At once; within a second if it had sent bytes that are still unread |
| Closes it before the response has begun | Once the request is 5 s old. To find out, the proxy sends the first bytes of the status line early. |
| Closes it in a response | At once if the request is 5 s old, else when the app next writes, or TCP's keep-alive fails |

## How uploads and upgrades end

| What happens | What follows |
|---|---|
| The app answers before it has read the body | The client gets the answer, and the app the rest of the body. Only HTTP/2 with a status of 300 or more ends the upload. Otherwise an HTTP/2 response ends once the request has, or the app has closed. |
| The request is refused, or the app closes early | The rest of the body is read and dropped for up to 30 s, so a client that sends first still gets its answer |
| The client fails in mid-body | The app's connection is reset |
| One end of an upgraded connection stops sending | The other is told, and may go on until it has been silent for a minute |
| One end of it fails | The other gets what had reached the node, and then a reset |
| The other is slow to read those last bytes | It has a minute, and the time to read at 1 KB/s what it has been sent, up to an hour. That starts anew whenever it takes more. |
| An upgrade has a body of over 32 KiB or of unknown length | The app gets the request without `Upgrade` |

A partial response must never look whole. For that reason, an app's closing of a body counts as a failure while it is being stopped, or after its main process has crashed or any has been killed for memory. The same goes for an upgraded connection, except within [the time to stop](../../docs/deploying.md#stopping).

## When a home counts as lost

What is no valid HTTP, such as a request without a `Host`, gets a plain `400`, and a header over 64 KiB a plain `431`. Neither reaches the app. A chunked body that turns out malformed after forwarding has begun gets `502`.

A dead home is noticed at once, and a silent one after 3 s, or 15 s while its responses still arrive. A home that cannot reach the other replicas answers its open requests with `502` within 5 s.
There is no time limit on an app that is slow to answer. But a stack counts as hung after 35 s of commits that take over 0.5 s each and move under 200 KB a second, or while one of its threads has hung in the kernel for a minute, as on a failing disk.
For a thread of the app 30 s will do, if `/data` commits nothing. A request that has then stood still for 30 s gets `502`, or is cut if its answer has begun. Event streams and upgraded connections stay.
