"""Two loopback connections whose far end has closed. One has other addresses after the wake. The other, which was
closed with a request half read, has lost the answer that it had not read yet. --control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
listener = socket.create_server(('127.0.0.1', 9000))
def pair(): client = socket.create_connection(('127.0.0.1', 9000)); return client, listener.accept()[0]
plain, server = pair(); server.close()
early, server = pair(); early.send(b'a long request'); server.recv(6); server.send(b'refused'); server.close()
def look():
    try: answer = early.recv(99).decode()
    except OSError as e: answer = e.strerror
    return dict(peer=plain.getpeername()[1], answer=answer)
"""
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got, want = ok(c.get("a", "/look")), dict(peer=9000, answer="refused")
verdict(got != want, f"expected {want}, got {got}")
