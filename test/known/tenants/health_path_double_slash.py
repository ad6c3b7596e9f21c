"""A health path that begins with // is sent as "GET ://healthz", whose 400 passes, so a release that fails its
check replaces a good one. The control's path is /healthz.
"""

from lib import CONTROL, Cluster, app, verdict

server = lambda status: app(
    Procfile="web: node s.js",
    s_js=f"require('http').createServer((q, r) => {{ r.statusCode = {status}; r.end(); }}).listen(process.env.PORT)",
)
c = Cluster(n=3)
c.deploy("a", server(200))
r = c.tw("deploy", "a", server(500), "--health-path", "/healthz" if CONTROL else "//healthz")
page = c.get("a", "/")
verdict(
    page.st != 200,
    f"expected a version that answers only 500 to be refused; the deploy exited with {r.returncode}, and the app answers {page.st}",
)
