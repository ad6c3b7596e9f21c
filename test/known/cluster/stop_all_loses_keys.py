"""All three nodes get SIGTERM together, up to four times, while an app is awake. --control: it sleeps."""

from common import all_up, deploy, must, ok, stop
from lib import CONTROL, Cluster, verdict

c = Cluster()
deploy(c, "a")
for attempt in range(1, 5):
    ok(c, "a", "/add/x")
    must(c, "redis", "a", "SET", "key", attempt)
    if CONTROL:
        c.sleep("a")
    stop(c, 0, 1, 2)
    for i in range(3):
        c.start(i)
    all_up(c)
    ok(c, "a", "/rows")
    if must(c, "redis", "a", "GET", "key").strip() != str(attempt):
        verdict(True, f"expected the cache to keep its key; it was empty after stop {attempt}")
verdict(False, "the cache kept its key")
