"""A recvmsg with MSG_WAITALL into 40 buffers, with room for control messages, has a few of its bytes when the app sleeps.
--control leaves the sleep out.
"""

import time

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
own, peer = socket.socketpair(); got = []
def receive(): got.append(own.recvmsg_into([bytearray(1) for _ in range(40)], 64, socket.MSG_WAITALL)[0])
def begin(): peer.send(b'12345'); threading.Thread(target=receive).start()
def finish(): peer.send(b'6' * 35); time.sleep(1); return got
"""
    ),
    n=1,
)
ok(c.get("a", "/begin"))
time.sleep(1)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/finish"))
verdict(got != [40], f"expected the call to return 40 bytes, got {got}")
