"""An app that sets a password on its Redis loses every key at the next clean stop (here `prepare-reboot`). Control:
no password. With --acl the app takes the dangerous commands from the default user instead.
"""

import sys
import time

from common import logs, ok, py_app
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster()
c.deploy(
    "a",
    py_app(
        """
import redis
r = redis.Redis()
def handle(path):
    global r
    if path == '/password': r.config_set('requirepass', 'secret'); r = redis.Redis(password='secret')
    if path == '/acl': r.execute_command('ACL', 'SETUSER', 'default', '-@dangerous')
    if path == '/fill': r.mset({f'k{i}': i for i in range(100)})
    try: return r.dbsize()
    except redis.AuthenticationError: r = redis.Redis(password='secret'); return r.dbsize()
"""
    ),
)
if not CONTROL:
    ok(c.get("a", "/acl" if "--acl" in sys.argv else "/password"))
if ok(c.get("a", "/fill")).b != b"100":
    unsure("the keys were not written")
r = c.tw("prepare-reboot", f'n{c.home("a")}')
say("prepare-reboot:", r.returncode, r.stdout.strip(), r.stderr.strip())
time.sleep(2)
keys = int(ok(c.until("a", "/", limit=30)).b)
verdict(
    keys != 100,
    f'expected 100 keys after the clean stop, got {keys}; log: {[l["text"] for l in logs(c, "a") if "cache is stopped" in l["text"]]}',
)
