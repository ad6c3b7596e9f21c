"""An app stops reading a large HTTP/2 upload, answers 200, and keeps its connection. The answer must end.
--control: the app reads on.
"""

from lib import CONTROL, SCRATCH, Cluster, app, sh, unsure, verdict

SERVER = """
const server = require('http').createServer((request, response) => request.method === 'GET' ? response.end() :
  request.once('data', () => {
    if (request.url === '/pause') request.pause();
    response.writeHead(200).end('enough');
  }));
server.keepAliveTimeout = 72000;
server.listen(process.env.PORT);
"""
c = Cluster(n=1)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER))
assert c.until("a", "/").st == 200
open(f"{SCRATCH}/upload", "wb").write(bytes(50 << 20))
url = f"http://{c.nodes[0]['http']}/{'read' if CONTROL else 'pause'}"
curl = "curl -s -m 20 --http2-prior-knowledge -o /dev/null -w '%{http_code} %{time_total}' -H 'Host: a.localhost'"
status, seconds = sh(f"{curl} --data-binary @{SCRATCH}/upload {url}", False).split()
if status != "200":
    unsure(f"the status was {status}")
verdict(float(seconds) > 15, f"expected the answer to end at once; curl, with a limit of 20 s, took {seconds} s")
