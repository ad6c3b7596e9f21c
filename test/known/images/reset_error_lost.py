"""A SOCK_SEQPACKET socket has a message to read, and ECONNRESET to report before it. A save takes the error, and is
then put off by a datagram, which the app reads once a save has begun. --control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
own, peer = socket.socketpair(type=socket.SOCK_SEQPACKET); own.send(b'job'); peer.send(b'goodbye'); peer.close()
inbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); inbox.bind('/tmp/inbox'); inbox.sendto(b'x', '/tmp/inbox')
def drain():
    watch = libc.inotify_init(); libc.inotify_add_watch(watch, b'/tmp/witness', 0x20)  # a save opens it
    os.read(watch, 4096); os.close(watch); inbox.recv(1)
open('/tmp/witness', 'w').close(); threading.Thread(target=drain).start()
def look():
    try: return own.recv(99).decode()
    except OSError as e: return errno.errorcode[e.errno]
"""
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/look"))
verdict(got != "ECONNRESET", f"expected ECONNRESET, got {got}")
