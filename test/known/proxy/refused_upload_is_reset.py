"""An upload of 20 MB comes while the app boots, which takes 12 s. The client, like most, sends its body before it
reads. It gets a reset in place of the 503 that says that it may send the request again. The control uploads 10 kB.
"""

import threading

from common import limit
from lib import CONTROL, Cluster, app, verdict

limit(120)
c = Cluster(n=3)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
setTimeout(() => require('http').createServer((q, r) => q.resume().on('end', () => r.end('ok'))).listen(process.env.PORT), 12000)""",
    ),
    "--no-start",
)
body = b"x" * (10_000 if CONTROL else 20_000_000)
results = []
uploads = [
    threading.Thread(target=lambda i=i: results.append(c.get("a", "/", via=i % 3, body=body, timeout=40)))
    for i in range(6)
]
for t in uploads:
    t.start()
for t in uploads:
    t.join()
verdict(
    any(r.st not in (200, 503, 504) for r in results),
    f'expected 503 with Retry-After, got {[f"{r.st or r.b.decode()} after {r.t:.1f} s" for r in results]}',
)
