# An IPv6 UDP socket with a pending refusal from an IPv4 address made every wake a boot.

Status: fixed. Rank C.

**Found by** a tester, a model: `refused_datagram_spoils_image`. It was never released.

**How it showed.** A Java app that sent metrics to a closed port lost its memory at each sleep.

**Cause.** A wake gets the refusal back by sending to port 0. Linux does not let an IPv6 socket do that over IPv4.

**Fix.** Such a socket sends to its own port on a spare loopback address.

**Cost.** If it also shares its port, another socket might get that datagram, so the save waits for the error to be read, or the part is stopped.

**Tests.** The `pending_refusal` cases of `TestStateSurvivesSleeps` and `TestPassingStateIsBusy`.
