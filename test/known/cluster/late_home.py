"""A whole cluster is stopped in order, the home of its apps last. All start again, the home 1 to 3.5 s late, while clients call.
--control: the home starts first.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import SERVER
from lib import CONTROL, Cluster, app, verdict

APPS, ROUNDS = ["a", "b", "c"], 8
STATE = """
import os, socket, urllib.parse
def state():
    sql('SELECT 1')
    cache = urllib.parse.urlparse(os.environ['REDIS_URL'])
    with socket.create_connection((cache.hostname, cache.port)) as s:
        s.sendall(b'PING\\r\\n'); s.recv(100)
    return [[boot]]
boot = os.urandom(8).hex()
"""


def boots(via):
    answers = list(ThreadPoolExecutor().map(lambda name: c.until(name, "/state", via=via), APPS))
    assert all(answer.st == 200 for answer in answers), answers
    return [answer.b for answer in answers]


def start(nodes):
    for i in nodes:
        c.start(i)


c = Cluster()
for name in APPS:
    c.deploy(name, app(Procfile="web: /usr/bin/python3 s.py", s_py=STATE + SERVER), "--idle", "1h")
for turn in range(ROUNDS):
    home = turn % 3
    others = random.sample([i for i in range(3) if i != home], 2)
    for name in APPS:
        c.tw("move", name, f"n{home}")
    before = boots(home)
    for i in [*others, home]:
        c.p[i].terminate()
        time.sleep(2)
    for node in c.p:
        node.wait(100)
    early, late = ([home], others) if CONTROL else (others, [home])
    rest = threading.Timer(random.uniform(1, 3.5), start, [late])
    rest.start()
    start(early)
    after = boots(early[0])
    rest.join()
    if after != before:
        verdict(True, f"expected the apps to keep their memory in start {turn + 1}: {before}, then {after}")
    time.sleep(4)
verdict(False, f"the apps kept their memory through {ROUNDS} starts")
