"""An app has a nameless file open in /data, which is past its limit. It sleeps, and must wake from its image.
In the control the file has a name."""

from lib import CONTROL, Cluster, app, unsure, verdict

SERVER = f"""
import http.server, mmap, os, subprocess, tempfile
boot = os.urandom(8).hex().encode()
kept = open('/data/kept', 'w+b', 0) if {CONTROL} else tempfile.TemporaryFile(dir='/data', buffering=0)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == '/fill':
            kept.write(b'a' * (10 << 20))
            sparse = open('/data/sparse', 'w+b')
            sparse.truncate(2 << 20)
            view = mmap.mmap(sparse.fileno(), 0)
            subprocess.run('cat /dev/zero >>/data/filler', shell=True)
            view[:] = b'b' * (2 << 20)
            view.flush()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(boot)
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), Handler).serve_forever()
"""

c = Cluster()
c.deploy("a", app(Procfile="web: /usr/bin/python3 s.py", s_py=SERVER), "--idle", "1h", "--disk", "128M")
before = c.get("a", "/fill")
if before.st != 200:
    unsure(f"the app did not fill its volume: {before}")
c.sleep("a")
after = c.get("a", "/")
verdict(after.b != before.b, f"expected the same process after the sleep, {before.b}; got {after}")
