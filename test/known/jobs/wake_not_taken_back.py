"""An app removes its wake-at file after a wake that has not used Redis, and is woken all the same. Control: it also
pings Redis.
"""

from common import asleep, describe, ok, py_app, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster()
c.deploy(
    "a",
    py_app(
        """
import redis
def handle(path):
    os.makedirs('/tmp/tidewell', exist_ok=True)
    if path == '/ask': open('/tmp/tidewell/wake-at', 'w').write(str(time.time() + 25))
    else: os.remove('/tmp/tidewell/wake-at')
    if path.endswith('?ping'): redis.Redis().ping()
"""
    ),
)
ok(c.get("a", "/ask"))
c.sleep("a")
if not c.status("a").get("next_wake"):
    unsure("no wake was asked for")
ok(c.get("a", "/cancel" + "?ping" * CONTROL))
c.sleep("a")
state = describe(c, "a")
woke = within(32, lambda: not asleep(c, "a"))
verdict(woke, f"expected no wake after the file was removed; {state}; it woke: {woke}")
