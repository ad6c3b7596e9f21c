"""An app sleeps with a long reply unread on the connection that made its cache. --control: the cache runs before the app connects."""

from common import booted, note, ok, py_app, start
from lib import CONTROL, verdict

c, boot = start(
    py_app(
        """
import redis
cache = redis.Redis()
def begin():
    global rows
    cache.rpush('rows', *[b'x' * 1000] * 2000)
    rows = cache.connection_pool.get_connection('LRANGE'); rows.send_command('LRANGE', 'rows', 0, -1)
    rows.can_read(30)
def finish(): return len(rows.read_response())
"""
    ),
    n=1,
)
if CONTROL:
    c.tw("redis", "a", "PING")
ok(c.get("a", "/begin"))
c.sleep("a")
lost = booted(c, "a", boot) or ok(c.get("a", "/finish")) != 2000
verdict(lost, f"expected the app to keep its memory and read the reply; its note: {note(c, 'a')!r}")
