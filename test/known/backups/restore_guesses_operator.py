"""A view joins on citext, whose schema is not on the app's search path. --control: it is."""

from lib import CONTROL, SCRATCH, Cluster, app, verdict

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT"))


def sql(query):
    result = c.tw("psql", "a", "--", "-Atc", query)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


sql("CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions")
sql("CREATE TABLE a (email extensions.citext); CREATE TABLE b (LIKE a)")
sql("INSERT INTO a VALUES ('Ann'); INSERT INTO b VALUES ('ann')")
sql("SET search_path = public, extensions; CREATE VIEW v AS SELECT count(*) FROM a JOIN b USING (email)")
if CONTROL:
    sql("ALTER DATABASE app SET search_path = public, extensions")
if c.tw("backup", "a", f"{SCRATCH}/backup").returncode != 0:
    verdict(False, "the backup was refused")
assert c.tw("restore", "a", f"{SCRATCH}/backup", "--yes").returncode == 0
count = sql("TABLE v")
verdict(count != "1", f"expected the view to count 1 row after a restore; got {count}")
