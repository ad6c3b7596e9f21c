"""With millions of keys in Redis (well under its 512 MB) the node's scan for BullMQ's queues runs out of time, and
the stack sleeps with no wake for a delayed job. Of 20 queues, the script uses the one that a scan meets last.
Control: 1,000 keys.
"""

import re
import time

from common import add, bull_app, describe, events, logs, within
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster()
folder = bull_app("event('done')")
c.deploy("a", folder)


def redis(*a):
    r = c.tw("redis", "a", *a)
    return r.stdout.strip() if r.returncode == 0 else unsure(r.stderr + r.stdout)


keys = 1000 if CONTROL else 6_000_000
for first in range(0, keys, 250_000):
    redis("EVAL", f"for i = {first}, {min(keys, first + 250_000) - 1} do redis.call('SET', 'seen:' .. i, 1) end", 0)
for i in range(20):
    add(c, "a", queue=f"q{i}", delay=86_400_000)
queue = redis("SCAN", 0, "MATCH", "bull:q?*:meta", "COUNT", 100_000_000).split()[-1].split(":")[1]
if c.tw("env", "set", "a", f"QUEUE={queue}").returncode:
    unsure("env set failed")
say(redis("DBSIZE"), "keys,", re.search(r"used_memory_human:(\S+)", redis("INFO", "memory"))[1], "queue", queue)
add(c, "a", queue=queue, delay=45_000)
due = time.time() + 45
time.sleep(2)
c.sleep("a")
say(describe(c, "a"))
done = within(due + 20 - time.time(), lambda: events(c, "a", "done"))
verdict(
    not done,
    f'expected the delayed job to have run 20 s after it was due; ran: {bool(done)}, {describe(c, "a")}; log: {[l["text"] for l in logs(c, "a") if "job queues" in l["text"]][:1]}',
)
