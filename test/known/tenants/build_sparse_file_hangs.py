"""A build that leaves a large sparse file hangs its deploy for hours, and Ctrl-C does not free the app: every later
release is refused. The build is `truncate -s 4T db.map`, as LMDB and the like do. The control's file has 4M.
"""

import os
import signal
import subprocess
import time

from common import limited, plain, small_disks, start_as, tw_as
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3, pre=small_disks("600m"))
token = limited(c, "ci", "shop")
folder = plain()
r = tw_as(c, token, "deploy", "shop", folder, "--disk", "128M")
assert r.returncode == 0, r.stderr
pid = c.p[c.home("shop")].pid


def cpu():
    f = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(f[11]) + int(f[12])) / os.sysconf("SC_CLK_TCK")


p = start_as(c, token, "deploy", "shop", folder, "--build", f'truncate -s {"4M" if CONTROL else "4T"} db.map')
try:
    p.wait(20)
    ended = True
except subprocess.TimeoutExpired:
    ended = False
    p.send_signal(signal.SIGINT)
    p.wait(10)
say("the deploy", "ended:" if ended else "was interrupted after 20 s:", p.stdout.read().strip()[-200:])
began, used = time.time(), cpu()
while (r := tw_as(c, token, "restart", "shop")).returncode and time.time() - began < 30:
    time.sleep(2)
cores = (cpu() - used) / (time.time() - began)
for i in range(3):
    c.kill(i) if r.returncode else None
verdict(
    r.returncode != 0,
    f'expected the deploy to be refused, or to end with its client; it {"ended" if ended else "hung"}, and '
    f"{time.time() - began:.0f} s later the node used {cores:.1f} cores and `restart` said: {(r.stderr or r.stdout).strip()[:120]}",
)
