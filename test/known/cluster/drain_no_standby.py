"""With --no-standby a sleeping app's home is drained. "Sleeping apps keep their images." The control leaves the
flag out.
"""

from common import deploy, must
from lib import CONTROL, Cluster, verdict

c = Cluster(n=4, flags=[] if CONTROL else ["--no-standby"])
deploy(c, "shop", "--node", "n0")
must(c, "redis", "shop", "set", "k", "kept")
c.sleep("shop")
home = c.home("shop")
via = (home + 1) % 4
must(c, "drain", f"n{home}", via=via, timeout=120)
r = c.until("shop", "/rows", via=via)
got = must(c, "redis", "shop", "get", "k", via=via).strip()
verdict(
    r.wake != "image" or got != "kept", f'expected a wake from images and the key; got a wake "{r.wake}" and {got!r}'
)
