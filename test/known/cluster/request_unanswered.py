"""Apps that keep falling asleep are called while nodes are killed, paused and restarted, two at a time.
Each request must end within 45 s, be it in a refusal. --control: there is no fault.
"""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import any_node, deploy, last_home, repeat, strike
from lib import CONTROL, Cluster, unsure, verdict

PATIENCE = 45


def burst(name):
    for _ in range(random.randint(1, 30)):
        calls.append(clients.submit(c.get, name, "/seed/0/1", via=any_node(c), timeout=PATIENCE))
        time.sleep(0.1)
    time.sleep(random.uniform(0, 4))


c = Cluster(n=4)
names, calls, clients = deploy(c, 4, "1s"), [], ThreadPoolExecutor(1000)
end_load = repeat(burst, names)
for first, second in itertools.product(["kill", "pause", "restart"], repeat=2):
    time.sleep(5)
    if not CONTROL:
        home = last_home(c, random.choice(names))
        lasting = clients.submit(strike, c, first, home, 6)
        time.sleep(random.uniform(0, 3))
        strike(c, second, (home + random.randrange(1, c.n)) % c.n, 4)
        lasting.result()
end_load()
answers = [call.result() for call in calls]
unanswered, served = sum(a.t >= PATIENCE for a in answers), sum(a.st == 200 for a in answers)
if not served and not unanswered:
    unsure("no request was served")
slowest = max(a.t for a in answers)
verdict(
    unanswered > 0,
    f"of {len(answers)} requests, {served} were served and {unanswered} got no answer; the slowest took {slowest:.1f} s",
)
