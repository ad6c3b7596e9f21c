"""A node with a full disk is restarted, with the default API token. The control gives it a --token-file."""

from common import deploy, log, need, small_disk, stop, within
from lib import CONTROL, Cluster, sh, verdict

c = Cluster(n=3, pre=lambda c: small_disk(c, c.nodes[2], 300))
deploy(c, "shop", "--node", "n0")
c.sleep("shop")
argv = c.nodes[2]["argv"]
serves = lambda: c.get("shop", "/rows", via=2, timeout=10).st == 200
if not CONTROL:
    at = argv.index("--token-file")
    del argv[at : at + 2]
stop(c, 2)
c.start(2)
need(60, serves, "n2")
c.sleep("shop")
stop(c, 2)
sh(f'cat /dev/zero > {c.nodes[2]["dir"]}/filler', False)
c.start(2)
within(40, lambda: not c.up(2) or serves())
verdict(
    not c.up(2),
    "expected the node to start and pass requests on, as it did while it ran; it "
    + ("does" if c.up(2) else "exits: " + log(c, 2, "")[-1].replace(c.dir, "")),
)
