"""A program is half-way through listing a folder in /tmp when it sleeps. After the wake it gets some names twice
and others never. Nothing changes the folder meanwhile. --control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
def begin():
    global listing, seen
    os.mkdir('/tmp/spool')
    for _ in range(3000): open('/tmp/spool/' + os.urandom(8).hex(), 'w').close()
    listing = os.scandir('/tmp/spool'); seen = [next(listing).name for _ in range(1200)]
def finish():
    seen.extend(e.name for e in listing); return len(seen) - len(set(seen)), 3000 - len(set(seen))
"""
    )
)
ok(c.get("a", "/begin"))
nap(c, "a")
kept_or_stopped(c, "a", boot)
twice, never = ok(c.get("a", "/finish"))
verdict(twice + never > 0, f"expected each of 3000 names once; {twice} came twice and {never} never")
