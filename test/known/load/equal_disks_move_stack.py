"""The disk of each node writes 5 MB a second, and one request imports 250 MB into /data.
--control: the disks are not throttled.
"""

import atexit
import os

from lib import CONTROL, PORT0, SCRATCH, Cluster, app, sh, unsure, verdict

BYTES_A_SECOND = 5 << 20
IS_V1 = os.path.isdir("/sys/fs/cgroup/blkio")
GROUP = f"/sys/fs/cgroup/{'blkio/' if IS_V1 else ''}equal-disks-{PORT0}"
SERVER = """
require('http').createServer(async (request, response) => {
  if (request.url !== '/import') return response.end();
  const file = await require('fs').promises.open('/data/import', 'w'), block = require('crypto').randomBytes(1 << 20);
  for (let i = 1; i <= 250; i++) {
    await file.write(block);
    if (i % 16 === 0) await file.sync();
  }
  response.end();
}).listen(process.env.PORT);
"""
devices = []


def throttle(rate):
    for device in devices:
        limit = f"{rate} > blkio.throttle.write_bps_device" if IS_V1 else f"wbps={rate or 'max'} > io.max"
        sh(f"cd {GROUP} && echo {device} {limit}")


def own_disks(cluster):
    os.mkdir(GROUP)
    atexit.register(sh, f"find {GROUP} -depth -type d -delete", False)
    for node in cluster.nodes:
        disk = f"{SCRATCH}/disk-{node['name']}"
        os.mkdir(disk)
        sh(f"mkfs.ext4 -q -E lazy_journal_init=1 {disk}.img 12G && mount -o loop,noinit_itable {disk}.img {disk}")
        atexit.register(sh, f"umount -l {disk}")
        devices.append(sh(f"mountpoint -d {disk}").strip())
        at = node["argv"].index(node["dir"])
        node["argv"][at] = node["dir"] = f"{disk}/node"
        node["argv"][:0] = ["sh", "-c", f'echo $$ > {GROUP}/cgroup.procs; exec "$@"', "-"]
    atexit.register(lambda: (throttle(0), cluster.stop()))


c = Cluster(pre=own_disks)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER), "--idle", "1h")
assert c.until("a", "/").st == 200
throttle(0 if CONTROL else BYTES_A_SECOND)
answer = c.get("a", "/import", timeout=200)
throttle(0)
c.stop()  # the reason is logged once the stack has stopped
if answer.st != 200 and "far slower" not in sh(f"cat {c.dir}/*.log"):
    unsure(f"it failed for another reason: {answer}")
verdict(answer.st != 200, f"expected the import to end on its home; got {answer}")
