"""Three of six nodes, with all copies of some shards, are lost and removed. The control loses two."""

import json

from common import must, need, settle, states, within
from lib import CONTROL, Cluster, verdict

c = Cluster(n=6)
settle(c)
ring = sorted((int(n["id"], 16), int(n["name"][1:])) for n in json.loads(must(c, "nodes", "--json")))
first = max(range(6), key=lambda k: (ring[k][0] - ring[k - 1][0]) % 2**63)
order = [ring[(first + k) % 6][1] for k in range(6)]
lost, via = order[: 2 if CONTROL else 3], order[-1]
for i in lost:
    c.kill(i)
need(60, lambda: all(states(c, via)[f"n{i}"] == "down" for i in lost), "the nodes to be down")
must(c, "remove", *[f"n{i}" for i in lost], "--yes", via=via)
must(c, "recover", "--all", "--yes", via=via)
works = within(30, lambda: c.tw("ls", via=via).returncode == 0)
verdict(
    not works,
    "expected `ls` to work after `remove` and `recover --all`; "
    + (
        "it does"
        if works
        else f'`recover --list` shows {must(c, "recover", "--list", "--json", via=via).strip()}, and `ls` says: {c.tw("ls", via=via).stderr.strip()}'
    ),
)
