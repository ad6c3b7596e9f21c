"""An epoll_wait with a timeout fails with EINTR at a sleep, though no signal came. --control leaves the sleep out."""

import time

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
#include <sys/epoll.h>
static atomic_int failures;
static void *waiter(void *_) { struct epoll_event e; for (int fd = epoll_create1(0);;) failures += epoll_wait(fd, &e, 1, 3600000) < 0; }
static void setup(void) {}
static void handle(const char *path, char *json) { if (*path == 'w') spawn(waiter, 0); sprintf(json, "%d", failures); }
"""
    )
)
c.sleep("a")  # which ends the surveys: they do the same
ok(c.get("a", "/wait"))
time.sleep(1)
nap(c, "a")
kept_or_stopped(c, "a", boot)
time.sleep(1)
got = ok(c.get("a", "/look"))
verdict(got != 0, f"expected epoll_wait to go on waiting; it failed {got} times")
