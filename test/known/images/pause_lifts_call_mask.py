"""A thread waits in epoll_pwait, whose mask alone blocks a pending signal. The node then pauses the newly booted app.
--control: a request is open meanwhile, so there is no pause.
"""

import time

from common import c_app, ok, start
from lib import CONTROL, verdict

CODE = r"""
#include <sys/epoll.h>
static atomic_int handled;
static void count(int signal) { handled++; }
static void *wait_for_ever(void *unused) {
  sigset_t all, none; struct epoll_event event; int epoll = epoll_create1(0);
  sigfillset(&all); sigemptyset(&none); pthread_sigmask(SIG_SETMASK, &none, 0);
  for (;;) epoll_pwait(epoll, &event, 1, -1, &all);
}
static void setup(void) {
  sigset_t all; sigfillset(&all); sigprocmask(SIG_BLOCK, &all, 0);
  signal(SIGALRM, count); spawn(wait_for_ever, 0);
}
static void handle(const char *path, char *json) {
  if (strcmp(path, "count")) alarm(1);
  if (!strcmp(path, "alarm-and-wait")) sleep(12);
  sprintf(json, "%d", handled);
}
"""
c, _ = start(c_app(CODE), n=1)
handled = ok(c.get("a", "/alarm-and-wait" if CONTROL else "/alarm"))
if not CONTROL:
    time.sleep(12)
    handled = ok(c.get("a", "/count"))
verdict(handled > 0, f"expected no handler to run; it ran {handled} times")
