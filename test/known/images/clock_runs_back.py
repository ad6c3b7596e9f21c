"""Threads that read CLOCK_MONOTONIC as the app is frozen get, after the wake, a time from before their last
reading, by the length of the sleep. --control leaves the sleeps out.
"""

import time

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
static atomic_long jumps, worst;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static void *work(void *_) {
  for (long last = now(), t;; last = t) if ((t = now()) < last) { jumps++; if (last - t > worst) worst = last - t; }
}
static void setup(void) { for (int i = 0; i < 48; i++) spawn(work, i); }
static void handle(const char *path, char *json) { sprintf(json, "[%ld, %.3f]", jumps, worst / 1e9); }
"""
    ),
    "--cpus",
    3,
)
for n in range(1, 51):
    nap(c, "a", 1)
    kept_or_stopped(c, "a", boot)
    time.sleep(0.5)
    jumps, worst = ok(c.get("a", "/look"))
    if jumps:
        break
verdict(jumps > 0, f"expected a monotonic clock; in {n} rounds it ran back {jumps} times, by up to {worst} s")
