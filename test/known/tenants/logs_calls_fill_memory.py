"""Each `logs -n 100000` of a full log costs its node about 30 MB, and nothing bounds how many one token has open. A
token for one app makes 100 such calls at once. The script kills a node at 1,500 MiB. The control makes them one
after another.
"""

import concurrent.futures
import time

from common import api, guard_memory, limited, plain, rss_mb
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
guard_memory(c, 1500)
token = limited(c, "ci", "a")
c.deploy(
    "a",
    plain(Procfile="web: (for i in $(seq 200); do seq 1200; sleep .04; done; echo done) & exec node s.js"),
    "--node",
    "n0",
)
end = time.time() + 40
while "done" not in c.tw("logs", "a", "-n", 3).stdout and time.time() < end:
    time.sleep(1)
before = most = max(rss_mb(p.pid, "RssAnon") for p in c.p)
with concurrent.futures.ThreadPoolExecutor(1 if CONTROL else 100) as pool:
    calls = [pool.submit(lambda: api(c, token, "GET", "/v1/apps/a/logs?lines=100000", via=1).st) for _ in range(100)]
    while not all(f.done() for f in calls):
        most = max(most, *[rss_mb(p.pid, "RssAnon") for p in c.p])
        time.sleep(0.02)
verdict(
    most - before > 1000,
    f"expected a bounded cost; a node went from {before} to {most} MiB"
    + ", where the script killed it" * bool(c.overgrown),
)
