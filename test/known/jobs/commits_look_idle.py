"""A worker that commits about 10 rows a second, each on a new PostgreSQL connection, looks idle and is frozen with
no wake. With --async it keeps one connection, with synchronous_commit=off. Control: it keeps one connection, with
default settings.
"""

import sys

from common import describe, events, ok, py_app, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster()
ASYNC = "--async" in sys.argv
c.deploy(
    "a",
    py_app(
        'def handle(path): open("/tmp/go", "w"); return "ok"',
        "worker: /usr/bin/python3 -u w.py",
        w_py="""
import os, time, psycopg2
while not os.path.exists('/tmp/go'): time.sleep(.1)
db = None
for i in range(300):
    db = db or psycopg2.connect(os.environ['DATABASE_URL'])
    with db, db.cursor() as q: q.execute('insert into t values (%s)' if i else 'create table t as select %s i', [i])
    if not os.environ['KEEP']: db.close(); db = None
    if i % 10 == 9: print('EVENT', time.time(), 'rows', i + 1)
    time.sleep(.08)
time.sleep(1e6)
""",
    ),
    "--idle",
    "3s",
    "-e",
    "KEEP=" + "1" * (CONTROL or ASYNC),
    "-e",
    "PGOPTIONS=" + "-c synchronous_commit=off" * ASYNC,
)
ok(c.get("a", "/"))
done = within(70, lambda: events(c, "a", "rows 300"))
last = events(c, "a", "rows")
if not last:
    unsure("the worker wrote nothing")
verdict(not done, f'expected 300 rows (30 s of work) within 70 s; got {last[-1][1]}, and {describe(c, "a")}')
