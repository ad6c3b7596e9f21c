"""An app that awaits the answer to an HTTPS call is put to sleep, if the server speaks TLS 1.3. The server is 20 ms
away and takes 15 s; the idle time is 3 s. In the control the server speaks TLS 1.2.
"""

import time

from common import OUTSIDE, limit, outside, ready
from lib import CONTROL, Cluster, SCRATCH, app, sh, unsure, verdict

limit(150)
sh(f"cd {SCRATCH} && openssl req -x509 -newkey rsa:2048 -nodes -keyout k.pem -out c.pem -subj /CN=outside -days 2")
flags = outside(
    f"""
import socket, ssl, threading, time
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain('c.pem', 'k.pem')
if {CONTROL}: tls.maximum_version = ssl.TLSVersion.TLSv1_2
def spawn(f, *a): threading.Thread(target=f, args=a, daemon=True).start()
def wire(a, b):
    try:
        while d := a.recv(65536): time.sleep(.02); b.sendall(d)
    except OSError: pass
def serve(s):
    s = tls.wrap_socket(s, server_side=True); s.recv(65536); time.sleep(15)
    s.sendall(b'HTTP/1.1 200 OK\\r\\nContent-Length: 6\\r\\n\\r\\nanswer'); time.sleep(1)
l = socket.create_server(('', 443)); print('up')
while True:
    s, _ = l.accept(); a, b = socket.socketpair(); spawn(wire, s, a); spawn(wire, a, s); spawn(serve, b)
"""
)
c = Cluster(n=1, flags=flags)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
let result = 'not called';
require('http').createServer((q, r) => {
  if (q.url == '/call') {
    result = 'waiting';
    require('https').get({host: process.env.OUTSIDE, rejectUnauthorized: false, agent: false}, a => a.on('data', b => result = '' + b)).on('error', e => result = e.code);
  }
  r.end(result);
}).listen(process.env.PORT)""",
    ),
    "--idle",
    "3s",
    "-e",
    "OUTSIDE=" + OUTSIDE,
)
ready(c, "a")
results = []
for _ in range(2):
    c.get("a", "/call")
    time.sleep(18)
    c.get("a", "/")
    time.sleep(0.5)
    results.append(c.get("a", "/").b.decode())
if set(results) - {"answer", "ECONNRESET", "waiting", "EPIPE"}:
    unsure(f"the calls ended with {results}")
verdict(
    set(results) != {"answer"},
    f"expected the app to stay awake for an answer that takes 15 s; its calls ended with {results}",
)
