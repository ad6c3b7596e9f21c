"""A BullMQ worker that is working through a backlog of short jobs is put to sleep, once the newest job is a minute
old. It is a race, so four apps run. Control: jobs of 2 s.
"""

import time

from common import add, asleep, bull_app, describe, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster()
names = list("abcd")
ms = 2000 if CONTROL else 15
folder = bull_app(f"await pause({ms})")
for n in names:
    c.deploy(n, folder, "--idle", "1s", "-e", "QUIET=1")
for n in names:
    add(c, n, n=240_000 // ms, removeOnComplete=True)
began = time.time()
slept = within(165, lambda: [n for n in names if asleep(c, n)], step=1)
if not slept:
    verdict(False, "no stack slept during 165 s of its 240 s backlog")
n = slept[0]
state = describe(c, n)
at = time.time() - began
left = int(c.tw("redis", n, "LLEN", "bull:q:wait").stdout.split()[-1])
if not left:
    unsure("the backlog had ended")
verdict(
    True, f"expected the stack to stay awake while its jobs run; after {at:.0f} s {state}, with {left} jobs waiting"
)
