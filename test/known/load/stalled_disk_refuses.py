"""An app syncs a file ten times a second, one write at a time. Then the disk of all its replicas stalls for one second
after another, for which a frozen file system stands in, and requests come that need no disk.
--control: it does not stall.
"""

import atexit
import os
import subprocess
import threading
import time

from common import steadily
from lib import CONTROL, SCRATCH, Cluster, app, in_memory, sh, unsure, verdict

CALM_SECONDS, STALL_SECONDS, READ_SECONDS = 5, 60, 10
DISK = f"{SCRATCH}/disk"
SERVER = """
let queue = require('fs').promises.open('/data/file', 'a');
require('http').createServer((request, response) => {
  if (request.url !== '/write') return response.end();
  queue = queue.then(async file => {
    await file.write('x'); await file.sync(); await require('timers/promises').setTimeout(10);
    response.end(); return file;
  });
}).listen(process.env.PORT);
"""


def shared_disk(cluster):
    os.mkdir(DISK)
    sh(f"mkfs.ext4 -q {DISK}.img 12G && mount -o loop {DISK}.img {DISK}")
    atexit.register(lambda: (sh(f"fsfreeze -u {DISK}", False), cluster.stop(), sh(f"umount -l {DISK}")))
    for node in cluster.nodes:
        at = node["argv"].index(node["dir"])
        node["argv"][at] = node["dir"] = f"{DISK}/{node['name']}"


in_memory()
c = Cluster(pre=shared_disk)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER), "--idle", "1h")
assert c.until("a", "/write").st == 200
stall = "fsfreeze -f . && sleep 1 && fsfreeze -u . || exit"  # "." is that disk even after a umount
stalls = f"sleep {CALM_SECONDS}; for i in $(seq {STALL_SECONDS}); do {stall}; done"
staller = subprocess.Popen("true" if CONTROL else stalls, shell=True, cwd=DISK)
writer = threading.Thread(target=steadily, args=(CALM_SECONDS + STALL_SECONDS, 0.1, lambda: c.get("a", "/write")))
writer.start()
time.sleep(CALM_SECONDS + STALL_SECONDS - READ_SECONDS)
reads = steadily(READ_SECONDS, 0.2, lambda: c.get("a", "/"))
writer.join()
assert staller.wait() == 0
failed = [r for r in reads if r.st != 200]
refused = [r for r in failed if r.st == 503]
if failed and not (refused and "more requests than it can answer" in sh(f"cat {c.dir}/*.log")):
    unsure(f"they failed for another reason: {failed[0]}")
verdict(bool(refused), f"expected answers to {len(reads)} requests that need no disk; {len(refused)} were refused")
