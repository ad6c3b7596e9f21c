"""A recvmsg with MSG_WAITALL and room for control messages has half of its bytes when the app sleeps.
--control leaves the sleep out.
"""

import time

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
own, peer = socket.socketpair(); got = []
def receive(): got.append(len(own.recvmsg(10, 64, socket.MSG_WAITALL)[0]))
def begin(): peer.send(b'12345'); threading.Thread(target=receive).start()
def finish(): peer.send(b'67890'); time.sleep(1); return got
"""
    ),
    n=1,
)
ok(c.get("a", "/begin"))
time.sleep(1)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/finish"))
verdict(got != [10], f"expected the call to return 10 bytes, got {got}")
