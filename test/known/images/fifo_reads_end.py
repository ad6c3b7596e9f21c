"""An app waits for commands on a named pipe in /tmp that nobody has written to yet. After a wake it is told that
the writer has hung up, ends its stream and never gets a command. --control leaves the sleep out.
"""

import time

from common import kept_or_stopped, nap, ok, start
from lib import app, verdict

c, boot = start(
    app(
        Procfile="web: node s.js\n",
        s_js="""
const fs = require('fs'), boot = JSON.stringify(Math.random()), events = [], { O_RDONLY, O_WRONLY, O_NONBLOCK } = fs.constants
require('child_process').execSync('mkfifo /tmp/control')
new (require('net').Socket)({ fd: fs.openSync('/tmp/control', O_RDONLY | O_NONBLOCK), writable: false })
  .on('data', d => events.push('' + d)).on('end', () => events.push('end of file'))
require('http').createServer((q, r) => {
  if (q.url == '/boot') return r.end(boot)
  try { fs.writeSync(fs.openSync('/tmp/control', O_WRONLY | O_NONBLOCK), 'reload') } catch (e) { events.push(e.code) }
  setTimeout(() => r.end(JSON.stringify(events)), 500)
}).listen(process.env.PORT)
""",
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
time.sleep(0.5)
got = ok(c.get("a", "/send"))
verdict(got != ["reload"], f"expected ['reload'], got {got}")
