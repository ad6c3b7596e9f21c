"""A deploy to a fixed PORT that an earlier version still holds, as it finishes a request, takes that version's
listener for the new one's. A release that never listens is reported as answering, and its requests go to the
earlier release. --control lets the request end first.
"""

import time

from common import Beside, said
from lib import CONTROL, Cluster, app, say, verdict


def server(name):
    return app(
        Procfile="web: exec /usr/bin/python3 s.py",
        s_py=f"""
import os, time, http.server
class H(http.server.BaseHTTPRequestHandler):
    def do_GET(s): time.sleep(float(s.path[1:] or 0)); s.send_response(200); s.end_headers(); s.wfile.write(b'{name}')
http.server.ThreadingHTTPServer(('127.0.0.1', int(os.environ['PORT'])), H).serve_forever()""",
    )


c = Cluster()
c.deploy("a", server("one"), "-e", "PORT=3000")
request = Beside(c.get, "a", "/1" if CONTROL else "/29")
time.sleep(3)
c.deploy("a", server("two"), "-e", "PORT=4000")
if CONTROL:
    time.sleep(3)
third = c.tw("deploy", "a", app(Procfile="web: sleep 8; exit 1"), "-e", "PORT=3000")
say("deploy:", said(third))
got = c.until("a", "/", 20).b.decode()
verdict(
    third.returncode == 0 or got != "two",
    f'expected the deploy of a version that never listens to fail, and "two" to serve on; it exited with {third.returncode}, and the answer is "{got}"',
)
