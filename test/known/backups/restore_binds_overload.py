"""One table has a column that needs the app's search path, and a check that uses a built-in function which the app
has since overloaded. --control: they are in two tables.
"""

from lib import CONTROL, SCRATCH, Cluster, app, verdict

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT"))


def must(*args):
    result = c.tw(*args)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


must(
    "psql",
    "a",
    "-c",
    f"""CREATE FUNCTION inner_fn(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
    CREATE FUNCTION outer_fn(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inner_fn($1)';
    CREATE TABLE people (a text, b text CHECK (concat(a, b) IS NOT NULL) {'); CREATE TABLE other (' if CONTROL else ','}
        n int, next int GENERATED ALWAYS AS (outer_fn(n)) STORED);
    CREATE FUNCTION concat(text, text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1 || $2'""",
)
insert = ("psql", "a", "-c", "INSERT INTO people (a) VALUES ('Cher'); DELETE FROM people")
must(*insert)
if c.tw("backup", "a", f"{SCRATCH}/backup").returncode != 0:
    verdict(False, "the backup was refused")
must("restore", "a", f"{SCRATCH}/backup", "--yes")
after = c.tw(*insert)
verdict(after.returncode != 0, f"expected the check to accept the same row after a restore; got {after.stderr[:100]!r}")
