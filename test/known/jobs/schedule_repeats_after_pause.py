"""A node that is paused for over 16 minutes has an every-minute schedule called again for an old due time. Takes 19
minutes. Control: the pause lasts 2 minutes.
"""

import collections
import time

from lib import CONTROL, Cluster, app, say, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
const fs = require('fs'); fs.appendFileSync('/data/calls', '')
require('http').createServer((q, r) => {
  if (q.url == '/tick') { const f = fs.openSync('/data/calls', 'a'); fs.writeSync(f, q.headers['tidewell-schedule'] + ' ' + new Date().toISOString() + '\\n'); fs.fsyncSync(f); fs.closeSync(f) }
  r.end(fs.readFileSync('/data/calls'))
}).listen(process.env.PORT)""",
    ),
    "--cron",
    "* * * * * /tick",
)
home = c.home("a")
other = (home + 1) % 3
while not 5 < time.time() % 60 < 52:
    time.sleep(0.5)
minutes = 2 if CONTROL else 17
until = time.time() // 60 * 60 + 60 * minutes + 10
say(f"home n{home}; pausing the replica n{other} over {minutes} due times")
paused = c.pause(other)
time.sleep(until - time.time())
c.resume(paused)
say("resumed")
time.sleep(30)
r = c.until("a", "/", via=home)
if r.st != 200:
    unsure(repr(r))
calls = [l.split() for l in r.b.decode().splitlines()]
count = collections.Counter(due for due, _ in calls)
if len(count) < minutes:
    unsure(f"only {len(count)} due times were called")
twice = [call for call in calls if count[call[0]] > 1]
verdict(
    bool(twice),
    f"expected one call for each of {len(count)} due times, got {len(calls)} calls; repeated (due, called at): {twice}",
)
