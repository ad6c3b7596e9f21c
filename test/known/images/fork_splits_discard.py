"""One thread empties a range of many mappings with one MADV_DONTNEED, again and again, while another forks. Each child
must find all of the range emptied or none of it. --control leaves the sleep out.
"""

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
enum { PAGES = 32, RANGES = 300 }; static char (*ranges)[PAGES][4096]; static atomic_int done;
static void setup(void) {
  ranges = mmap(0, RANGES * sizeof *ranges, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); memset(ranges, 1, RANGES * sizeof *ranges);
  for (int r = 0; r < RANGES; r++) for (int p = 0; p < PAGES; p += 2) mprotect(ranges[r][p], 4096, PROT_READ);
}
static void *empty(void *_) { for (; done < RANGES; done++) madvise(ranges[done], sizeof *ranges, MADV_DONTNEED), usleep(1000); }
static void handle(const char *path, char *json) {
  int split = 0, status;
  for (spawn(empty, 0); done < RANGES; split += WEXITSTATUS(status)) {
    if (!fork()) _exit(done < RANGES && ranges[done][0][0] != ranges[done][PAGES - 1][0]);
    wait(&status);
  }
  sprintf(json, "%d", split);
}
"""
    ),
    n=1,
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
split = ok(c.get("a", "/fork", timeout=60))
verdict(split > 0, f"expected no child to find a range emptied in part; {split} did")
