"""Each `tidewell run` gets the app's whole memory, process and CPU limit for itself, and nothing bounds how many
run. A token for an app with --memory 128M starts 12 commands that hold 100 MB each. The control starts one.
"""

import time

from common import limited, plain, start_as
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3)
c.deploy("a", plain(), "--memory", "128M")
token = limited(c, "ci", "a")
runs = [
    start_as(
        c,
        token,
        "run",
        "a",
        "--",
        "python3",
        "-c",
        'import os, time; b = os.urandom(100 << 20); print("held", flush=True); time.sleep(60)',
    )
    for _ in range(1 if CONTROL else 12)
]
time.sleep(10)
held = sum(p.poll() is None and p.stdout.readline().strip() == "held" for p in runs)
if not held:
    unsure("no command ran")
verdict(
    held >= 12, f"expected some bound on what an app with 128 MiB may hold; {held} commands of 100 MiB each ran at once"
)
