"""A file is overwritten and marked again and again, until that history makes its small disk short.
The disk has room for several such marks, so the one before the latest should stay. --control stops after two.
"""

import atexit
import json
import os

from lib import CONTROL, Cluster, app, sh, unsure, verdict

DISK_MIB, FILE_MIB = 1500, 150
ROOM_CHECK_SECONDS = 5


def small_disk(cluster):
    folder = cluster.nodes[0]["dir"]
    os.mkdir(folder)
    sh(f"mount -t tmpfs -o size={DISK_MIB}m,mode=700 small {folder}")
    atexit.register(lambda: (cluster.stop(), sh(f"umount -l {folder}")))


def must(*verb):
    done = c.tw(*verb)
    return done.stdout if done.returncode == 0 else unsure(done.stderr)


c = Cluster(n=1, pre=small_disk)
c.deploy("a", app(Procfile="web: /usr/bin/python3 -m http.server $PORT"))
overwrite = f"dd if=/dev/urandom of=/data/file bs=1M count={FILE_MIB} conv=notrunc,fsync"
for n in range(2 if CONTROL else 8):
    must("run", "a", "--", "sh", "-c", f"{overwrite} && sleep {ROOM_CHECK_SECONDS}")
    must("mark", "a", f"mark-{n}")
    labels = [point["label"] for point in json.loads(must("history", "a", "--json")) if point.get("label")]
    if n > 0 and f"mark-{n - 1}" not in labels:
        verdict(True, f"expected mark-{n - 1} to stay, got {labels}")
verdict(False, f"each mark outlasted the next: {labels}")
