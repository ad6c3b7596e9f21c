"""A tiny app's backup must succeed on a half-empty disk, beside a volume that has almost used its share of it.
In the control a plain file takes that room."""

import atexit
import os
import shutil

from lib import CONTROL, Cluster, app, sh, unsure, verdict, SCRATCH

VOLUME_MIB = 500


def small_disk(c: Cluster) -> None:
    folder = c.nodes[0]["dir"]
    os.makedirs(folder)
    sh(f"mount -t tmpfs -o size=1400m known {folder}")
    atexit.register(lambda: (c.stop(), sh(f"umount -l {folder}", False)))


c = Cluster(n=1, pre=small_disk)
folder = c.nodes[0]["dir"]
for name in ("tiny", "big"):
    c.deploy(name, app(Procfile="web: /usr/bin/python3 -m http.server $PORT"))
if not CONTROL:
    filled = c.tw("run", "big", "--", "sh", "-c", f"head -c {VOLUME_MIB}M /dev/urandom >/data/file && sync")
    if filled.returncode:
        unsure(f"the volume was not filled: {filled.stderr}")
c.sleep("big")
with open(folder + "/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(folder).free - ((VOLUME_MIB + 120) << 20))
backup = c.tw("backup", "tiny", SCRATCH + "/backup")
if backup.returncode and "could not be tried" not in backup.stderr:
    unsure(backup.stderr)
verdict(backup.returncode != 0, f"expected a backup with {VOLUME_MIB + 120} MiB free, got {backup.stderr.strip()!r}")
