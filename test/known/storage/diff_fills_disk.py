"""Four apps hold 120 MB each on 960 MB disks, which the manual allows. One node is down while they rewrite their
files. When it returns it must catch up. Control: only 30 MB of each are rewritten.
"""

import time

from common import deploy, free_mb, log_count, small_disks, watch_free
from lib import CONTROL, Cluster, say, verdict

c = Cluster(pre=small_disks([960] * 3))
apps = {name: deploy(c, name) for name in "abcd"}


def write(mb):
    for run in apps.values():
        run(
            f"""
        with open(os.open('/data/f', os.O_RDWR | os.O_CREAT), 'r+b') as f:
            for i in range({mb}): f.write(os.urandom(1 << 20))
            f.flush(); os.fsync(f.fileno())""",
            via=0,
        )


write(120)
time.sleep(4)
say("room", free_mb(c))
c.kill(2)
write(30 if CONTROL else 120)
time.sleep(4)
say("room", free_mb(c), [c.status(a).get("full") for a in apps])
least = watch_free(c)
c.start(2)
began = time.time()
while time.time() < began + 60:
    time.sleep(2)
    write(1)
    behind = [a for a in apps if c.status(a).get("behind")]
    if not behind:
        break
verdict(
    behind or min(least) < 20,
    f'expected the node to catch up and keep room; after {time.time() - began:.0f} s it is behind in {behind}, the least room was {least} MB and is now {free_mb(c)}, and its log has {log_count(c, 2, "no space left")} "no space left"',
)
