"""The owner once ran VACUUM FULL on the whole database. Later it is full, and the owner truncates the app's 60
tables. Control: plain VACUUM.
"""

from common import database, deploy, error_of, sql
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster()
deploy(c, "a", "--disk", "128M")
connect = database(c)
db = connect()
tables = [f"t{i}" for i in range(60)]
for t in tables:
    sql(db, f"create table {t}(id serial primary key, pad text); insert into {t}(pad) values('x')")
sql(db, "vacuum" if CONTROL else "vacuum full")
for rows in (10000, 10000, 100):
    while not (error := error_of(db, f"insert into t0(pad) select repeat('x', 500) from generate_series(1, {rows})")):
        pass
    if "No space" not in error:
        unsure(error)
    if rows > 100:
        sql(db, "checkpoint")
say(c.status("a").get("full"))
errors = {}
for name, statement in (("vacuum analyze", "vacuum analyze"), ("truncate", "truncate " + ", ".join(tables))):
    if error := error_of(db, statement):
        errors[name] = error
verdict(errors, f"expected a full database to be vacuumed and truncated; failed: {errors}")
