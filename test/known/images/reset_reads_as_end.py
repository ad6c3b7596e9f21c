"""A recv with MSG_WAITALL has half of its bytes when the app sleeps. Its TCP peer resets the connection after the wake.
--control leaves the sleep out.
"""

import time

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
listener = socket.create_server(('127.0.0.1', 0)); got = []
own = socket.create_connection(listener.getsockname()); peer, _ = listener.accept()
def receive():
    try:
        for _ in range(2): got.append(len(own.recv(10, socket.MSG_WAITALL)))
    except ConnectionResetError: got.append('reset')
receiver = threading.Thread(target=receive)
def begin(): peer.send(b'12345'); receiver.start()
def reset():
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)); peer.close()
    receiver.join(); return got
"""
    ),
    n=1,
)
ok(c.get("a", "/begin"))
time.sleep(1)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/reset"))
verdict(got != [5, "reset"], f"expected 5 bytes and then a reset, got {got}")
