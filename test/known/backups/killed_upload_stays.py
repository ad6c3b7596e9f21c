"""A node is killed while it uploads to a folder, and uploads again once it is back. --control: it is not killed."""

import os
import secrets
import time
from pathlib import Path

from lib import CONTROL, Cluster, app, unsure, verdict

FILE_MIB = 300


def sizes(pattern):
    try:
        return [path.stat().st_size >> 20 for path in archive.rglob(pattern)]
    except FileNotFoundError:  # an upload has just ended
        return sizes(pattern)


def wait_for(what, happened):
    deadline = time.time() + 180
    while not happened():
        if time.time() > deadline:
            unsure(f"no {what}")
        time.sleep(0.005)


archive, key = Path(app()), app(archive_key=secrets.token_hex(32)) + "/archive.key"
os.chmod(key, 0o600)
c = Cluster(n=1, flags=["--archive", str(archive), "--archive-key-file", key])
c.deploy("a", app(Procfile="web: /usr/bin/python3 -m http.server $PORT"))
c.tw("run", "a", "--", "dd", "if=/dev/urandom", "of=/data/file", "bs=1M", f"count={FILE_MIB}", "conv=fsync")
c.tw("mark", "a", "first")
if not CONTROL:
    wait_for("unfinished object", lambda: any(sizes(".*")))
    c.kill(0)
    if not sizes(".*"):
        unsure("the upload ended before the kill")
    c.start(0)
wait_for("whole upload", lambda: sum(sizes("[!.]*")) >= FILE_MIB)
time.sleep(10)
left = sizes(".*")
verdict(any(left), f"expected no unfinished object after a whole upload, got sizes of {left} MiB")
