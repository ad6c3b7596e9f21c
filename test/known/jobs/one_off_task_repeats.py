"""A Procfile line that needs 3 s is a one-off task. If the stack sleeps while it runs, as it always does after a
renewal, the sleep counts as its running time, and it is started again and again. Control: the same with no update.
"""

import os
import shutil
import time

from common import events, logs, need, ok, py_app
from lib import CONTROL, Cluster, SCRATCH, unsure, verdict

system = f"{SCRATCH}/system"
os.makedirs(f"{system}/bin")
server = f"{system}/bin/redis-server"
shutil.copy(shutil.which("redis-server"), server)
c = Cluster(flags=["--share", system, "--redis-server", server, "--renew-within", "20s"])
c.deploy(
    "a",
    py_app('def handle(path): return "ok"', "announce: sh task.sh", task_sh="echo EVENT $(date +%s) began; sleep 3\n"),
)
time.sleep(5)
c.sleep("a")
boots = 1
if not CONTROL:
    shutil.copy(server, server + ".new")
    open(server + ".new", "ab").write(b"updated")
    os.rename(server + ".new", server)
    need(30, lambda: any("update of its node" in l["text"] for l in logs(c, "a")), "the renewal")
    boots = 2
time.sleep(15)
wake = ok(c.get("a", "/")).wake
time.sleep(30)
if wake != "image":
    unsure(f"the wake was {wake}")
runs = len(events(c, "a", "began"))
verdict(
    runs > boots,
    f'expected {boots} runs for {boots} boots, got {runs} by 30 s after the next visit; workers: {c.status("a").get("workers")}',
)
