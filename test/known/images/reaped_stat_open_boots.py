"""An app that seems to use psutil has a child's /proc/PID/stat open, reaps the child after a wake, and sleeps again.
--control: the app closes the file first.
"""

from common import booted, note, ok, psutil_app, start
from lib import CONTROL, unsure, verdict

CODE = """
child = subprocess.Popen(['sleep', '9999']); stat = open(f'/proc/{child.pid}/stat')
def close(): stat.close()
def reap(): child.kill(); child.wait()
"""
c, boot = start(psutil_app(CODE), n=1)
c.sleep("a")
if booted(c, "a", boot):
    unsure("it booted at its first wake: " + note(c, "a"))
if CONTROL:
    ok(c.get("a", "/close"))
ok(c.get("a", "/reap"))
c.sleep("a")
verdict(booted(c, "a", boot), f"expected a wake from its image; the status says {note(c, 'a')!r}")
