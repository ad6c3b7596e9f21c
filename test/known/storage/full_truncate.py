"""A table with a hash index, and one with a BRIN index, fill the database. TRUNCATE and VACUUM must still work.
Control: B-tree indexes.
"""

from common import database, deploy, error_of, sql
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster()
deploy(c, "a", "--disk", "128M")
db = database(c)()
for t, kind in (("h", "hash (id)"), ("r", "brin (id) with (pages_per_range = 1)")):
    sql(
        db,
        f'create table {t}(id int, pad text) with (autovacuum_enabled = off); create index on {t} using {"btree (id)" if CONTROL else kind}',
    )


def fill():
    sql(db, "checkpoint")
    for rows in (10000, 10000, 100):
        while not (
            error := error_of(
                db,
                f"insert into h select g, repeat('x', 500) from generate_series(1, {rows}) g; insert into r select g, repeat('x', 500) from generate_series(1, {rows}) g",
            )
        ):
            pass
        if "No space" not in error:
            unsure(error)
        sql(db, "checkpoint")
    sql(db, "create table if not exists filler(pad text)")
    while not error_of(db, "insert into filler select repeat('x', 500) from generate_series(1, 100)"):
        pass


fill()
say(c.status("a").get("full"))
errors = {}
for statement in ("delete from r where id % 2 = 0", "vacuum r", "vacuum h", "truncate h", "truncate r"):
    if error := error_of(db, statement):
        errors[statement] = error
verdict(errors, f"expected a full database to be vacuumed and truncated; failed: {errors}")
