"""An image of 600 KB with one path 300,000 folders deep makes `deploy --image` take all memory, where the node
would refuse it at once. The client is killed at 1,500 MiB. The control's path is 300 deep, and is refused.
"""

import hashlib
import io
import json
import tarfile
import time

from common import rss_mb, start_as
from lib import CONTROL, Cluster, SCRATCH, verdict


def archive(files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w", format=tarfile.PAX_FORMAT) as t:
        for name, data in files.items():
            i = tarfile.TarInfo(name)
            i.size = len(data)
            t.addfile(i, io.BytesIO(data))
    return out.getvalue()


layer = archive({"a/" * (300 if CONTROL else 300000) + "x": b""})
config = dict(
    architecture="amd64",
    os="linux",
    config={"Cmd": ["/x"]},
    rootfs={"type": "layers", "diff_ids": ["sha256:" + hashlib.sha256(layer).hexdigest()]},
)
open(f"{SCRATCH}/i.tar", "wb").write(
    archive(
        {
            "l.tar": layer,
            "c.json": json.dumps(config).encode(),
            "manifest.json": json.dumps([{"Config": "c.json", "Layers": ["l.tar"]}]).encode(),
        }
    )
)
c = Cluster(n=3)
p = start_as(c, c.token, "deploy", "a", "--image", f"{SCRATCH}/i.tar", stdout=open(f"{SCRATCH}/out", "w"))
most, began = 0, time.time()
while p.poll() is None and most < 1500 and time.time() - began < 90:
    most = max(most, rss_mb(p.pid))
    time.sleep(0.02)
code = p.poll()
p.kill()
verdict(
    code != 1,
    f"expected a quick refusal; after {time.time() - began:.0f} s the client "
    + (f"still ran, with {most} MiB" if code is None else f"exited with {code}"),
)
