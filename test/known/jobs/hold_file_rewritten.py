"""A worker renews its hold with the manual's own command. The node reads the file between the shell's truncation
and the write, and puts the stack to sleep. It is a race, so six apps run. Control: the file is replaced by a
rename.
"""

import time

from common import asleep, describe, logs, py_app, within
from lib import CONTROL, Cluster, verdict

c = Cluster()
names = list("abcdef")
write = "> /tmp/next && mv /tmp/next /tmp/tidewell/awake-until" if CONTROL else "> /tmp/tidewell/awake-until"
folder = py_app(
    'def handle(path): return "ok"',
    "worker: sh w.sh",
    w_sh=f"mkdir -p /tmp/tidewell\nwhile :; do date -d '+10 minutes' +%s {write}; sleep 0.05; done\n",
)
for n in names:
    c.deploy(n, folder, "--idle", "1s")
began = time.time()
slept = within(150, lambda: [n for n in names if asleep(c, n)], step=1)
if not slept:
    verdict(False, "no stack slept in 150 s")
n = slept[0]
verdict(
    True,
    f'expected no sleep before the hold ends in 10 minutes; after {time.time() - began:.0f} s {describe(c, n)}; log: {[l["text"] for l in logs(c, n) if "awake-until" in l["text"]][:1]}',
)
