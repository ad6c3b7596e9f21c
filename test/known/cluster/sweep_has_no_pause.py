"""A node holds many apps that have never run, and sweeps them ten minutes after its start. That should be spread
out, as the comparison of groups is. The script counts the replicas whose logs are opened within one second.
--control: it watches a minute between two sweeps.
"""

import collections
import ctypes
import glob
import os
import select
import struct
import time

from lib import CONTROL, Cluster, app, in_memory, unsure, verdict

APPS, MOST_IN_A_SECOND = 1000, 160
SWEEP_SECONDS, WATCH_SECONDS = 600, 60
IN_OPEN, EVENT = 0x20, struct.Struct("iIII")

in_memory()
c = Cluster(n=1)
sweep_at = time.time() + SWEEP_SECONDS
folder = app(Procfile="web: /usr/bin/python3 -m http.server $PORT")
for n in range(APPS):
    c.deploy(f"a{n}", folder, "--no-start")
replicas = glob.glob(f"{c.nodes[0]['dir']}/groups/app-*/")
assert len(replicas) == APPS, replicas
if time.time() > sweep_at - 2 * WATCH_SECONDS:
    unsure("the deploys took until the sweep")
time.sleep(WATCH_SECONDS / 2 if CONTROL else sweep_at - WATCH_SECONDS / 2 - time.time())

libc = ctypes.CDLL(None, use_errno=True)
watcher = libc.inotify_init()
for replica in replicas:
    assert libc.inotify_add_watch(watcher, replica.encode(), IN_OPEN) >= 0, os.strerror(ctypes.get_errno())
by_second, end = collections.defaultdict(set), time.time() + WATCH_SECONDS
while time.time() < end:
    events = os.read(watcher, 1 << 16) if select.select([watcher], [], [], 1)[0] else b""
    while events:
        replica, _, _, name_size = EVENT.unpack_from(events)
        if name_size and events.startswith(b"log\0", EVENT.size):
            by_second[int(time.time())].add(replica)
        events = events[EVENT.size + name_size :]
if not CONTROL and not by_second:
    unsure("no sweep was seen")
most = max(map(len, by_second.values()), default=0)
verdict(most > MOST_IN_A_SECOND, f"expected {MOST_IN_A_SECOND} replicas at most to be read in a second; {most} were")
