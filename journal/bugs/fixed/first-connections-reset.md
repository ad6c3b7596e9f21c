# Connections that waited for Redis to be made were reset past 512.

Status: fixed. Rank C.

**Found by** a tester, a model: `links/first_connections_reset.py`. Of 800 at once, up to 288 got `ECONNRESET`.

**Cause.** They arrive at the stack's exit, and were counted as outbound before the gateway looked where they led.

**Fix.** They have a bound of their own, 4,096, which the manual gives. Each takes two of the node's descriptors while it lasts.

**Test.** `TestConnectionsToTheStacksOwnServersAreNotOutbound`.
