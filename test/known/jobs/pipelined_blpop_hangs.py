"""A worker sends a command and BLPOP in one pipeline. After a sleep Redis does not wake with the app, so the
BLPOP's timeout never comes. Control: it sends them one after the other.
"""

import time

from common import events, need, ok, py_app
from lib import CONTROL, Cluster, verdict

c = Cluster()
c.deploy(
    "a",
    py_app(
        'def handle(path): return "ok"',
        "worker: /usr/bin/python3 -u w.py",
        w_py="""
import os, time, redis
r = redis.Redis()
while True:
    if os.environ['PIPE']: r.pipeline(transaction=False).set('heartbeat', time.time()).blpop('jobs', 4).execute()
    else: r.set('heartbeat', time.time()); time.sleep(.1); r.blpop('jobs', 4)
    print('EVENT', time.time(), 'round')
""",
    ),
    "-e",
    "PIPE=" + "1" * (not CONTROL),
)
need(15, lambda: events(c, "a", "round"), "a round of the worker")
time.sleep(0.5)
c.sleep("a")
time.sleep(1)
ok(c.get("a", "/"))
woke = time.time()
time.sleep(20)
rounds = sum(t > woke - 1 for t, _ in events(c, "a", "round"))
verdict(
    rounds == 0,
    f'expected a BLPOP with a timeout of 4 s to end in the 20 s after the wake; {rounds} ended, parts: {c.status("a")["parts"]}',
)
