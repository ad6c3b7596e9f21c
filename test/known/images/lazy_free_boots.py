"""Each request uses 20 MiB of an arena and gives them back with MADV_FREE. The control uses MADV_DONTNEED."""

import signal

from common import booted, note, ok, py_app, start
from lib import CONTROL, verdict

signal.alarm(300)
c, boot = start(
    py_app(
        """A = mmap.mmap(-1, 2000 << 20, flags=mmap.MAP_PRIVATE); n = 0
def work():
    global n; o = n * (20 << 20); n += 1; A[o:o + (20 << 20)] = os.urandom(20 << 20); A.madvise(%d, o, 20 << 20)
"""
        % (4 if CONTROL else 8)
    ),
    "--memory",
    "128M",
    n=1,
)
for i in range(6):
    for _ in range(3):
        ok(c.get("a", "/work"))
    c.sleep("a")
    if booted(c, "a", boot):
        verdict(True, f'expected a wake from the image; at sleep {i + 1} it booted: {note(c, "a")}')
verdict(False, "it woke from its image 6 times")
