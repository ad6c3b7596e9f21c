"""An app moves a page with MREMAP_DONTUNMAP under a fast timer whose handler does not restart calls. After a wake some
of those calls fail with EINTR. --control leaves the sleep out.
"""

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
static void ignore(int signal) {}
static void setup(void) { sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, 0); }
static void handle(const char *path, char *json) {
  char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); int failed = 0;
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 100}, {0, 100}}, 0);
  for (int i = 0; i < 5000; i++) {
    char *moved = mremap(page, 4096, 4096, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, 0);
    if (moved == MAP_FAILED) failed++; else munmap(moved, 4096);
  }
  setitimer(ITIMER_REAL, &(struct itimerval){}, 0); sprintf(json, "%d", failed);
}
"""
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
failed = ok(c.get("a", "/move", timeout=60))
verdict(failed > 0, f"expected no call to fail; {failed} of 5000 did")
