"""A release's files count against no limit and ignore the disk's reserve, so one app's deploys fill every replica's
disk. A token for one app with --disk 128M deploys a folder with a 150 MB file a few times, as CI would. The
control's file has 1 MB.
"""

import time

from common import free_mb, limited, plain, small_disks, tw_as
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3, pre=small_disks("900m"))
c.deploy("neighbour", plain())
token = limited(c, "ci", "careless")
assert c.get("neighbour", "/put").st == 200
before, folder, results = [free_mb(c, i) for i in range(3)], plain(), []
size = 150 << 20
for turn in range(14):
    with open(f"{folder}/assets.bin", "w") as f:
        f.write(f"build {turn}")
        f.truncate(1 << 20 if CONTROL else size)
    r = tw_as(c, token, "deploy", "careless", folder, "--disk", "128M", timeout=40)
    results.append(r.returncode)
    say(turn, size >> 20, "MB: free", [free_mb(c, i) for i in range(3)], r.stderr.strip().splitlines()[-1][-170:])
    if r.returncode:
        size //= 3  # the customer trims the folder and tries again
    if size < 1 << 20:
        break
time.sleep(2)
free = [free_mb(c, i) for i in range(3)]
puts = []
for _ in range(100):  # 6 MB in all
    puts.append(c.get("neighbour", "/put", timeout=15))
    if sum(p.st != 200 for p in puts) >= 3:
        break
say("the neighbour writes:", puts[-1])
failed = sum(p.st != 200 for p in puts)
verdict(
    failed > 0 or min(free) < 32,
    f"expected a refusal that leaves room for the neighbour; {results.count(0)} deploys were taken, the disks went from {before} "
    f"to {free} MiB free, and {failed} of {len(puts)} small writes of the neighbour failed",
)
