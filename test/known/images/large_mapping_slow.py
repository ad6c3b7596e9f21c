"""An app maps a file of 1,900 MiB of its release, and its node is restarted. The control's has 2 MiB."""

import signal
import time

from common import py_app, start
from lib import CONTROL, pct, sh, verdict

signal.alarm(300)
d = py_app('f = open("model.bin"); M = mmap.mmap(f.fileno(), 0, prot=1)\ndef work(): return M[9]\n')
sh(f'truncate -s {"2M" if CONTROL else "1900M"} {d}/model.bin')
c, boot = start(d, n=1)
rs = []
for i in range(3):
    c.sleep("a")
    c.p[0].terminate()
    c.p[0].wait()
    c.start(0)
    time.sleep(4)
    rs.append(c.get("a", "/work"))
verdict(
    pct([r.t for r in rs], 0.5) > 0.5,
    f"expected wakes within 500 ms; came {[(r.st, r.wake, round(r.t, 2)) for r in rs]}",
)
