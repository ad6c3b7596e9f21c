"""An app is deployed and marked again and again, each time with a new large file in its release.
What only points keep should fit in the history's room, which is the disk limit.
--control: the file is overwritten in /data, where it counts.
"""

import json
import os

from lib import CONTROL, Cluster, app, in_memory, unsure, verdict

ROOM_MIB, FILE_MIB, DEPLOYS, KEPT_RELEASES = 128, 32, 18, 10


def must(*verb):
    done = c.tw(*verb)
    return done.stdout if done.returncode == 0 else unsure(done.stderr)


in_memory()
c = Cluster(n=1)
folder = app(Procfile="web: /usr/bin/python3 -m http.server $PORT")
for n in range(DEPLOYS):
    with open(f"{folder}/file", "wb") as file:
        file.write(os.urandom(16 if CONTROL else FILE_MIB << 20))
    c.deploy("a", folder, "--disk", f"{ROOM_MIB}M")
    if CONTROL:
        must("run", "a", "--", *f"dd if=/dev/urandom of=/data/file bs=1M count={FILE_MIB} conv=notrunc,fsync".split())
    must("mark", "a", f"mark-{n}")
c.sleep("a")  # a seal trims the history
labels = {point.get("label") for point in json.loads(must("history", "a", "--json"))}
if f"mark-{DEPLOYS - 1}" not in labels:
    unsure(f"the latest mark is not among {labels}")
kept_mib = FILE_MIB * sum(f"mark-{n}" in labels for n in range(DEPLOYS - (1 if CONTROL else KEPT_RELEASES)))
verdict(kept_mib > ROOM_MIB, f"expected points alone to keep {ROOM_MIB} MiB at most; they keep {kept_mib}")
