"""Ten nodes are drained down to three, and the seven machines are switched off together. Later one of the three is
restarted. The control switches them off in three turns.
"""

import time

from common import Net, deploy, each, log, must, ok, ready, states, stop, within
from lib import CONTROL, Cluster, say, verdict

net = Net(10)
c = Cluster(n=10, **net.args)
deploy(c, "shop", "--node", "n0")
ok(c, "shop", "/add/x")
c.sleep("shop")
gone = list(range(3, 10))
each(lambda i: must(c, "drain", f"n{i}", timeout=200), gone)
time.sleep(10)
for batch in ([3, 4, 5], [6, 7], [8, 9]) if CONTROL else (gone,):
    each(lambda i: net.run(i, "ip link set eth0 down"), batch)
    stop(c, *batch)
    time.sleep(20)
time.sleep(0 if CONTROL else 20)
say(states(c, 0))
assert ok(c, "shop", "/rows")["rows"] == ["x"]
stop(c, 2)
c.start(2)
started = within(40, lambda: ready(c, 2) and c.get("shop", "/rows", via=2, timeout=10).st == 200)
say(log(c, 2, "vouch")[-1:])
verdict(
    not started,
    "expected a restarted node to serve, with both other members up; "
    + ("it did" if started else f'after 40 s it still answers {c.get("shop", "/rows", via=2, timeout=10).st}'),
)
