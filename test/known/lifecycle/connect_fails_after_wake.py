"""A blocking connect() that a sleep interrupts fails with EISCONN after the wake. A thread of the app opens short
connections to Redis while the stack is put to sleep and woken. --control leaves the sleeps out.
"""

import time

from common import ok, py_app
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
failures = []
def poll():
    while True:
        with socket.socket() as s:
            try: s.connect(('127.0.0.1', 6379)); s.sendall(b'PING\\r\\n'); s.recv(7)
            except OSError as e: failures.append(repr(e))
threading.Thread(target=poll).start()
def failed(): return failures
"""
    ),
)
end, rounds, failures = time.time() + (20 if CONTROL else 120), 0, []
while time.time() < end and not failures:
    if CONTROL:
        time.sleep(0.2)
    else:
        c.sleep("a")
    failures = ok(c.until("a", "/failed"))
    rounds += 1
verdict(failures, f"expected no connection to Redis to fail; after {rounds} rounds: {failures[:3]}")
