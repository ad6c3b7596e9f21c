"""An app sets Redis's timeout, pings well within it, and sleeps for longer. --control leaves the sleep out."""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

TIMEOUT = 10
CODE = f"""
redis, lock = socket.create_connection(('127.0.0.1', 6379)), threading.Lock()
def ask(line='PING'):
    with lock:
        try: redis.sendall(line.encode() + b'\\r\\n'); return redis.recv(99).decode().strip()
        except OSError as e: return repr(e)
def keep_alive():
    while True: ask(); time.sleep(1)
assert ask('CONFIG SET timeout {TIMEOUT}') == '+OK'
threading.Thread(target=keep_alive).start()
"""

c, boot = start(py_app(CODE), n=1)
nap(c, "a", TIMEOUT + 5)
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/ask"))
verdict(got != "+PONG", f"expected +PONG on the kept connection, got {got!r}")
