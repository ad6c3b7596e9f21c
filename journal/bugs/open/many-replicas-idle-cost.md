# A node with 40,000 replicas uses 6 to 14% of a core while idle

Status: open. Rank C.

**Found by** the developers, who are models, while measuring [even placement](../../design/even-placement.md). It was not measured again.

**How it shows.** Three nodes with 40,000 replicas each took 6.3% of a core from 35 to 135 s after the last deploy, as much as `193cba1`. After a wiped node was refilled it was 14% and more.

**Cause.** Not known for the first, which may include the tail of the deploys. For the second, each group asks after a node that has left it every five minutes, for a day: one question for each node would do.
A node with under 16 GiB to spare also lists every replica's volumes twice a minute, for 1.1%.

**Test.** None: it takes 40,000 deploys.
