# Outbound connections, and callers of a booting part

Topic: Saving and waking processes. Outbound connections are steered to the node, so that they pass the gate. Stands: yes.

**Problem.** No byte may leave a stack before the gate has confirmed the epoch, and apps must not reach private addresses. A veth pair with NAT cannot hold bytes for a
quorum round, so the node has to be in the path, for any address and port, without the app's knowledge.

| Option | Verdict |
|---|---|
| A TUN device and a TCP stack in Go | A second TCP implementation in the data path. Not built. |
| An nftables redirect in each namespace | Connection tracking on all traffic to PostgreSQL and Redis too, and a rule set to load for each wake. Not built. |
| Trapping `connect` with seccomp | Pauses every connection, the local ones too. Not built. |
| **Route everything to loopback, and steer by a socket lookup program** | Shipped. About 25 BPF instructions that run only for a new connection; setting it up is 4% of the CPU that a stack's sandboxes take. |

The namespace has no other device, so the failure mode is "no network" and never "open network". The price is that `connect` succeeds before the destination has answered.
That is why there is no IPv6 route: a client that tries IPv6 first would take the false success and never fall back.

**The same program holds callers.** A connection that is waiting in a sleeping part's accept queue can be kept and relayed if the image turns out to be unusable. But PostgreSQL
must bind the port itself, so new connections were refused until it had recovered, about 250 ms on a small database. No socket option lets two listeners share a port without both
agreeing. So while a part is down or booting, its port is steered to the node, which relays those connections once the part serves. The next sleep joins them into direct ones.

**The app still boots after its neighbours**, although holding would allow it to boot beside them. Its first pooled connections would then go through a relay for as long as it stays
awake, and a long recovery could trip its connect timeout. Waiting cost 250 ms of a 590 ms cold start (`tidelab bench cold`, 32 MB heap, 16 MB database, 5 wakes), inside the goal of the app's own boot plus 1 s.

## Acknowledgements and keepalives

A reply that comes within 2 s of an outbound request may be only an acknowledgement, so the stack still waits the 60 s if the connection stays open. Keepalives that look like that, and
retries at a server that is down, delay sleep by a minute, or two at most.
