"""An app holds open the mountinfo in /proc of a child that it has reaped. --control: its stat."""

from common import booted, note, py_app, start
from lib import CONTROL, verdict

c, boot = start(
    py_app(
        f"""
children = [subprocess.Popen(['sleep', '9999']) for _ in range(3)]  # a wake may use the first one's pid
held = open(f'/proc/{{children[-1].pid}}/{"stat" if CONTROL else "mountinfo"}')
for child in children: child.kill(); child.wait()
"""
    ),
    n=1,
)
c.sleep("a")
verdict(booted(c, "a", boot), f"expected the app to keep its memory; its note: {note(c, 'a')!r}")
