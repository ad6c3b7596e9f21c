# Where visitors come from

Topic: The cluster and its front. Requests reach an app from a private address that it trusts as a proxy's, and that nothing takes for the machine's own.

**Problem.** The node dialled apps from 127.0.0.1. A tester, a model, fetched Apache's `/server-status` under `Require local` from outside, with other visitors' URLs in it.
But gunicorn and uvicorn believe `X-Forwarded-*` only from 127.0.0.1, and Rack only from loopback and the private ranges.

| Source | For | Against |
|---|---|---|
| 127.0.0.2 | No change of route | All of 127/8 is local to Apache and Rails |
| The sandbox's own 192.0.0.8, or a link-local address | Cannot be a real network's | Rack would report it as every visitor's address |
| The visitor's own | True without any header | IPv6 visitors have none here, connections could not be shared, and `X-Forwarded-Proto` would be believed by nobody |
| **10.255.255.254** | Rack trusts it; gunicorn and uvicorn read `FORWARDED_ALLOW_IPS` | An app that names only loopback as its proxy must add it. One that opens pages to private ranges stays open, as behind any load balancer |

The namespace routes every address to loopback, so the node binds that source and still dials 127.0.0.1: an app that listens only there is reached. It costs a new connection two system calls.
The variable is a list and not `*`, with which uvicorn takes the first address of the header.

**Images of earlier releases** have booted without the variable. From the new address they would take HTTPS for HTTP, and redirect for ever. So the seal notes which images have it.
The others are dialled as before and count as outdated, which has them renewed within a day, not all at the upgrade. Reading `/proc/PID/environ` in place of the note would fault a page in at each wake, and nginx overwrites it.
While a replica is of an earlier release the note is left out, which causes one more renewal.

**A wrong first try** hung a wake: a kept connection from the new address was rebuilt towards it, and was steered to the exit like any outbound one. That address now stays inside, so no app can reach a real host that has it.

**The platform's names.** A limited token could add the platform's domain, and `www.` before another app's name. Those, and the domains above, now take the cluster's token. They are not refused outright, since an operator wants a page there.

**Tests.** `TestVisitorsComeFromTheProxysAddressOnceTheAppTrustsIt`, `TestServersAreToldToTrustTheProxy`, `TestThePlatformsNamesAreReserved`.
