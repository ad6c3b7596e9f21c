"""Each sleep that a request cancels leaves the finished images of the quicker parts on the home's disk, outside any
quota, until the next seal. Nothing in the stack changes between them. --control lets each sleep end before the
request comes.
"""

import glob

from common import image_mb, py_app, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3, flags=["--no-standby"])
c.deploy(
    "a",
    py_app(
        """
heap = [os.urandom(1 << 20) for _ in range(700)]
for i in range(60): cache.set(i, os.urandom(1 << 20))
"""
    ),
    "--idle",
    "1s",
)
home = c.home("a")
state = lambda: c.status("a")["state"]
cache_images = lambda: set(glob.glob(f"{c.dir}/n{home}/images/*/cache/*.image"))
sizes = []
for _ in range(8):
    before = cache_images()
    if not within(40, lambda: state() == "asleep" if CONTROL else cache_images() - before, 0.01):
        unsure("no sleep began")
    woke = c.get("a", "/").wake
    if woke and not CONTROL:
        unsure("the sleep ended before the request could cancel it")
    sizes.append(image_mb(c, home))
verdict(sizes[-1] > sizes[1] + 200, f"expected the home's images to keep their size; in MB after each round: {sizes}")
