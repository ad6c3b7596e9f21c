"""A worker must start with SIGINT and SIGQUIT at their defaults. --control: a one-off command is asked instead."""

import re
import time

from common import must, plain
from lib import CONTROL, Cluster, verdict

c = Cluster(n=1)
c.deploy("a", plain("worker: grep SigIgn /proc/self/status\n"))
found = None
while not found:
    time.sleep(0.5)
    output = c.tw("run", "a", "cat", "/proc/self/status") if CONTROL else c.tw("logs", "a")
    found = re.search(r"SigIgn:\W*t?([0-9a-f]{16})", must(output))
verdict(int(found[1], 16) & 6 != 0, f"expected neither signal to be ignored, got the mask {found[1]}")
