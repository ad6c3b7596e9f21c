"""80 processes echo bytes over socket pairs under --cpus 0.5, and are told to sleep. --control leaves them idle."""

from common import ok, py_app, start
from lib import CONTROL, unsure, verdict

ORDERS = 4
CODE = f"""
def crowd():
    for _ in range(40):
        for end in socket.socketpair():
            if os.fork() == 0:
                time.sleep(1)
                if {not CONTROL}: end.send(b'x')
                while True: end.send(end.recv(1))
    time.sleep(2)
"""

c, _ = start(py_app(CODE), "--cpus", 0.5, n=1)
ok(c.get("a", "/crowd"))
for _ in range(ORDERS):
    order = c.tw("sleep", "a")
    if "did not stop" in order.stderr:
        verdict(True, f"expected a sleep, got {order.stderr.strip()}")
    if order.returncode != 0:
        unsure(order.stderr)
    ok(c.until("a", "/boot"))
verdict(False, f"all {ORDERS} sleeps succeeded")
