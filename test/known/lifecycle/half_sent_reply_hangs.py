"""The stack falls asleep while a server is in the middle of a long reply. After the wake the app reads what was
buffered and then waits for ever, since nothing wakes the server. --control has an idle time that outlasts the
pause.
"""

import time

from common import ok, py_app, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
def begin():
    global rows
    cache.rpush('rows', *[b'x' * 1000] * 20000)
    rows = cache.connection_pool.get_connection('LRANGE'); rows.send_command('LRANGE', 'rows', 0, -1)
def finish(): return len(rows.read_response())
"""
    ),
    "--idle",
    "5m" if CONTROL else "1s",
)
ok(c.get("a", "/begin"))
if CONTROL:
    time.sleep(5)
elif not within(40, lambda: c.status("a")["state"] == "asleep"):
    unsure("the stack did not sleep")
r = c.get("a", "/finish", timeout=30)
if r.st not in (0, 200):
    unsure(repr(r))
verdict(
    r.st != 200 or r.j != 20000, f"expected the reply's 20000 rows; got {r}, with the parts {c.status('a')['parts']}"
)
