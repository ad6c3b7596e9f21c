"""PostgreSQL is stopped, and the app's sessions with it, for a connection that waits a millisecond to be accepted,
if that happens in two tries of a save and the app's heap makes a try take 3 s. --control has a small heap.
"""

import time

from common import app_log, ok, py_app
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3, flags=["--no-standby"])
c.deploy(
    "a",
    py_app(
        """
heap = [os.urandom(1 << 20) for _ in range(%d)]
def poll():
    while True:
        try: session().close()
        except psycopg2.Error: time.sleep(.1)
for _ in range(4): threading.Thread(target=poll).start()
def work():
    global pooled
    for i in range(len(heap)): heap[i] = os.urandom(1 << 20)
    pooled = session(); return ask(pooled, 'select pg_backend_pid()')
def backend():
    try: return ask(pooled, 'select pg_backend_pid()')
    except psycopg2.Error as e: return str(e)
"""
        % (10 if CONTROL else 1000)
    ),
)
end, rounds = time.time() + (40 if CONTROL else 140), 0
while time.time() < end:
    before = ok(c.until("a", "/work"))
    t = time.time()
    c.sleep("a")
    t = time.time() - t
    rounds += 1
    after = ok(c.until("a", "/backend"))
    say(f"the sleep took {t:.1f} s")
    if after != before:
        for line in app_log(c, "a", "clean stop"):
            say(line)
        verdict(True, f"expected the pooled session to outlast a sleep; in round {rounds} it gave {after!r}")
verdict(False, f"the pooled session outlasted {rounds} sleeps")
