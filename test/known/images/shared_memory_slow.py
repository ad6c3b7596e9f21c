"""An app has a cache of 600 MiB in shared memory, as APCu or nginx keep one, and a request reads one page. The control's is private."""

import signal

from common import py_app, start
from lib import CONTROL, pct, verdict

signal.alarm(300)
c, boot = start(
    py_app(
        "M = mmap.mmap(-1, 600 << 20, flags=%d)\nfor i in range(600): M.write(os.urandom(1 << 20))\ndef work(): return M[999:1003].hex()\n"
        % (2 if CONTROL else 1)
    ),
    n=1,
)
rs = []
for i in range(5):
    c.sleep("a")
    rs.append(c.get("a", "/work"))
verdict(
    pct([r.t for r in rs], 0.5) > 0.5,
    f"expected wakes within 500 ms; came {[(r.st, r.wake, round(r.t, 2)) for r in rs]}",
)
