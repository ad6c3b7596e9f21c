"""The database's image is gone, so it boots beside an app that wakes warm. The app's first request finds its pooled
connection reset, and fails. --control leaves the image.
"""

import glob
import shutil
import time

from common import nap, ok, py_app
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3, flags=["--no-standby"])
c.deploy(
    "a",
    py_app(
        """
pooled = session()
def query(): return ask(pooled, 'select 1')
"""
    ),
)
ok(c.get("a", "/query"))
nap(c, "a")
time.sleep(1)
folders = glob.glob(f"{c.dir}/n*/images/*/db") or unsure("found no image of the database")
for folder in [] if CONTROL else folders:
    shutil.rmtree(folder)
while (r := c.get("a", "/query")).st == 503:
    time.sleep(0.5)
verdict(r.st != 200, f"expected the first request that reached the app to succeed; got {r}")
