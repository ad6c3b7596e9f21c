"""A follower returns and fetches what it missed. It pauses in the middle, while the app goes on rewriting its 100
MB file. Each node has a 700 MB disk. Control: the follower pauses once it has caught up.
"""

import time

from common import deploy, free_mb, small_disks, watch_free
from lib import CONTROL, Cluster, verdict

c = Cluster(pre=small_disks([700] * 3))
run = deploy(c, "a", "--disk", "128M")
REWRITE = b"""
with open(os.open('/data/f', os.O_RDWR | os.O_CREAT), 'r+b') as f:
    for i in range(100): f.write(os.urandom(1 << 20))
    f.flush(); os.fsync(f.fileno())"""
home = c.home("a")
away = (home + 1) % 3
c.kill(away)
run(REWRITE.decode(), via=home)
time.sleep(4)
before = free_mb(c)[away]
c.start(away)
while free_mb(c)[away] > before - 10:
    time.sleep(0.002)
if CONTROL:
    time.sleep(6)
paused = c.pause(away)
least, answers, began = watch_free(c), [], time.time()
for i in range(9):
    answers.append(c.get("a", "/", body=REWRITE, via=home, timeout=30).st)
    if answers[-1] != 200:
        break
c.resume(paused)
verdict(
    min(least) < 20 or answers[-1] != 200,
    f"expected an app that holds 100 MB to run on, and leave room on a 700 MB disk; the least room was {least} MB, and in {time.time() - began:.0f} s its rewrites got {answers}",
)
