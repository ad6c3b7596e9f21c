"""A process has another start time after a wake, so an app that reads that time by itself takes
a child for a stranger. --control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
child = subprocess.Popen(['sleep', '9999'])
def started(): return open(f'/proc/{child.pid}/stat').read().split()[21]
"""
    )
)
before = ok(c.get("a", "/started"))
nap(c, "a", 1)
kept_or_stopped(c, "a", boot)
after = ok(c.get("a", "/started"))
verdict(before != after, f"expected the start time {before}, got {after}")
