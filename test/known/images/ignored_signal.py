"""A program with no signal handler at all has children that exit now and then. Its blocking calls must not be cut by a sleep. The control sends one signal only."""

import signal
import time

from common import c_app, kept_or_stopped, nap, ok, start
from lib import CONTROL, verdict

signal.alarm(300)
c, boot = start(
    c_app(
        r"""
#include <sys/epoll.h>
static _Atomic int shorts, eintrs, writes; static char d[1 << 20]; static int p[2];
static void *reader(void *a) { static char b[30000]; for (;;) { read(p[0], b, sizeof b); usleep(1000); } }
static void *poller(void *a) { int e = epoll_create1(0); struct epoll_event v; for (;;) if (epoll_wait(e, &v, 1, -1) < 0) eintrs++; }
static _Atomic int *count;
static void child(int kind) {
  if (fork()) return;
  pid_t me = getpid();
  if (!fork()) for (;;) { kill(me, SIGCHLD); usleep(GAP); }
  if (kind) { int e = epoll_create1(0); struct epoll_event v; for (;;) if (epoll_wait(e, &v, 1, -1) < 0) count[0]++; }
  for (;;) { count[2]++; if (write(p[1], d, sizeof d) != sizeof d) count[1]++; }
}
static void setup(void) { count = mmap(0, 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0); pipe(p); child(0); child(1); spawn(reader, 0); }
static void handle(const char *path, char *json) { sprintf(json, "[%d,%d,%d]", count[0], count[1], count[2]); }
""".replace(
            "GAP", "1000000000" if CONTROL else "5000"
        )
    ),
    n=1,
)
time.sleep(3)
before = ok(c.get("a", "/x"))
for i in range(40):
    nap(c, "a", 0.05)
    c.get("a", "/x")
    time.sleep(0.1)
kept_or_stopped(c, "a", boot)
after = ok(c.get("a", "/x"))
verdict(
    after[:2] != before[:2],
    f"expected no EINTR and no short write over 40 sleeps; [EINTR, short, writes] went from {before} to {after}",
)
