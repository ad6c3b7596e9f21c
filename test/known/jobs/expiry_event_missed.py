"""A key expires while the stack sleeps. The app wakes, Redis does not, so no invalidation comes and the app's
client-side cache (node-redis, CLIENT TRACKING) serves the expired value on and on. Control: no sleep.
"""

import time

from common import ok, with_npm
from lib import CONTROL, Cluster, app, unsure, verdict

c = Cluster()
c.deploy(
    "a",
    with_npm(
        app(
            Procfile="web: node s.js",
            s_js="""
const redis = require('redis'), cached = redis.createClient({ url: process.env.REDIS_URL, RESP: 3, clientSideCache: { ttl: 0, maxEntries: 0 } })
const listener = redis.createClient({ url: process.env.REDIS_URL }), expired = []
;(async () => {
  await cached.connect(); await listener.connect(); await cached.configSet('notify-keyspace-events', 'Ex')
  await listener.subscribe('__keyevent@0__:expired', key => expired.push(key))
  require('http').createServer(async (q, r) => {
    if (q.url == '/login') await cached.set('session', 'valid', { EX: 6 })
    r.end(JSON.stringify({ session: await cached.get('session'), expired }))
  }).listen(process.env.PORT)
})()""",
        ),
        "redis@5",
    ),
)
ok(c.get("a", "/login"))
expires = time.time() + 6
time.sleep(0.5)
if ok(c.get("a", "/")).j["session"] != "valid" or ok(c.get("a", "/")).j["session"] != "valid":
    unsure("the key was not set")
if not CONTROL:
    c.sleep("a")
time.sleep(expires + 3 - time.time())
answers = []
for _ in range(10):
    answers.append(ok(c.get("a", "/")).j)
    time.sleep(2)
stale = sum(a["session"] is not None for a in answers[1:])  # the first may fairly race with the wake of Redis
verdict(
    stale > 0 or not answers[-1]["expired"],
    f'expected no session and one expiry event from 5 to 21 s after the key expired; {stale} of 9 answers had the session, events: {answers[-1]["expired"]}, parts: {c.status("a")["parts"]}',
)
