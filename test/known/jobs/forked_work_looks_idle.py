"""A worker that forks a child for each job, with SIGCHLD ignored, uses most of a CPU and is put to sleep. Control:
it waits for its children.
"""

from common import describe, events, ok, py_app, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster()
c.deploy(
    "a",
    py_app(
        'def handle(path): open("/tmp/go", "w"); return "ok"',
        "worker: /usr/bin/python3 -u w.py",
        w_py="""
import os, time, signal
while not os.path.exists('/tmp/go'): time.sleep(.1)
if not os.environ['REAP']: signal.signal(signal.SIGCHLD, signal.SIG_IGN)
for i in range(400):
    if os.fork() == 0:
        while time.process_time() < .05: pass
        os._exit(0)
    try: os.wait()
    except ChildProcessError: pass
    if i % 20 == 19: print('EVENT', time.time(), 'jobs', i + 1)
time.sleep(1e6)
""",
    ),
    "--idle",
    "3s",
    "-e",
    "REAP=" + "1" * CONTROL,
)
ok(c.get("a", "/"))
done = within(50, lambda: events(c, "a", "jobs 400"))
last = events(c, "a", "jobs")
if not last:
    unsure("the worker did nothing")
verdict(not done, f'expected 400 jobs (20 s of a whole CPU) within 50 s; got {last[-1][1]}, and {describe(c, "a")}')
