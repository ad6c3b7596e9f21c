"""An app with a table of 200 MB and a limit of 256 MB has 12 descendants, each forked by the one before, that only
read the table. After a wake each gets a copy, and they are killed. --control leaves the sleep out.
The table is too near the limit to be loaded whole.
"""

from common import c_app, nap, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
enum { SIZE = 200 << 20, CHILDREN = 12 }; static char *table;
static void setup(void) { table = malloc(SIZE); memset(table, 1, SIZE); }
static void handle(const char *path, char *json) {
  int done[2], hold[2], read_it[2], good = 0, depth = 0; char byte; pipe(done); pipe(hold); pipe(read_it);
  while (depth < CHILDREN && !fork()) depth++;
  if (depth) {
    long sum = 0; for (long at = 0; at < SIZE; at += 4096) sum += table[at];
    close(done[1]); close(hold[1]); read(hold[0], &byte, 1); write(read_it[1], &byte, sum == SIZE / 4096); _exit(0);
  }
  close(done[1]); read(done[0], &byte, 1); close(hold[1]); close(read_it[1]);
  while (read(read_it[0], &byte, 1) > 0) good++;
  sprintf(json, "%d", good);
}
"""
    ),
    "--memory",
    "256M",
)
nap(c, "a")
r = c.get("a", "/fork", timeout=100)
got = r.j if r.st == 200 else (r.st, c.status("a").get("failure"))
verdict(got != 12, f"expected 12 children to finish, got {got}")
