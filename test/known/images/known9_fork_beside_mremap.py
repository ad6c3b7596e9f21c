"""One thread moves blocks with mremap while another forks. A child must have each block's content at the old or the
new address. After a wake it can find zeros. --control leaves the sleeps out.
"""

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
enum { N = 2000, SIZE = 64 << 10 }; static char *from, *to; static atomic_int moving, finished;
static void *mover(void *_) {
  for (int i = 0; i < N; i++) { moving = i; mremap(from + (long)i * SIZE, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, to + (long)i * SIZE); usleep(100); }
  finished = 1; return 0;
}
static void setup(void) {
  from = mmap(0, (long)N * SIZE, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); to = mmap(0, (long)N * SIZE, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); memset(from, 7, (long)N * SIZE);
}
static void handle(const char *path, char *json) {
  int forks = 0, wrong = 0, status; finished = moving = 0; spawn(mover, 0);
  for (; !finished; forks++) {
    if (!fork()) { unsigned char pages[SIZE / 4096]; long at = (long)moving * SIZE; _exit((mincore(from + at, SIZE, pages) ? to : from)[at] != 7); }
    wait(&status); wrong += status != 0;
  }
  munmap(to, (long)N * SIZE); setup(); sprintf(json, "[%d, %d]", wrong, forks);
}
"""
    )
)
for n in range(1, 9):
    nap(c, "a")
    kept_or_stopped(c, "a", boot)
    wrong, forks = ok(c.get("a", "/race", timeout=60))
    if wrong:
        break
verdict(wrong > 0, f"expected the content in every child; in round {n}, {wrong} of {forks} children found none")
