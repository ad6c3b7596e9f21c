"""Saving an app's mappings costs the node about three times the app's own memory limit, outside any limit. An app
with --memory 512M has 60,000 small mappings in each of 28 processes, and is put to sleep. The script kills a node
at 2,500 MiB. The control has 600.
"""

import time

from common import guard_memory, rss_mb, start_as
from lib import CONTROL, Cluster, app, verdict

APP = """
import os, time, ctypes, http.server
n = int(os.environ['N']); libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
at = libc.mmap(None, ctypes.c_size_t(n << 12), 3, 0x4022, -1, ctypes.c_size_t(0))
for i in range(0, n, 2): libc.mprotect(ctypes.c_void_p(at + (i << 12)), 4096, 1)
for _ in range(27):
    if os.fork() == 0: time.sleep(1e6)
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), http.server.SimpleHTTPRequestHandler).serve_forever()
"""
c = Cluster(n=3)
guard_memory(c, 2500)
c.deploy("a", app(Procfile="web: python3 s.py", s_py=APP), "--memory", "512M", "-e", f"N={600 if CONTROL else 60000}")
pid = c.p[c.home("a")].pid
before = most = rss_mb(pid, "RssAnon")
began = time.time()
p = start_as(c, c.token, "sleep", "a")
while p.poll() is None and time.time() - began < 120:
    most = max(most, rss_mb(pid, "RssAnon"))
    time.sleep(0.02)
verdict(
    most - before > 768,
    f"expected the node to spend less than the app may; it went from {before} to {most} MiB in a sleep of {time.time() - began:.0f} s",
)
