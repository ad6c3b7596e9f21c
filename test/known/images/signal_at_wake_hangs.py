"""A signal that comes just as a process wakes runs its handler but does not end the call that the process waits in.
Two ways: a timer on the wall clock that fell due in the sleep, and the waking request, which signals 8 idle
workers. --control leaves the sleeps out.
"""

import time

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
enum { WORKERS = 8 }; static pid_t pids[WORKERS]; static struct { atomic_int handled, woke; } *count;
static void handler(int signal) { count[signal == SIGALRM].handled++; }
static void setup(void) {
  count = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  struct sigaction a = {.sa_handler = handler}; sigaction(SIGALRM, &a, 0); sigaction(SIGUSR1, &a, 0);
  for (int i = 0; i < WORKERS; i++) if (!(pids[i] = fork())) for (;;) { pause(); count[0].woke++; }
}
static void handle(const char *path, char *json) {
  if (!strcmp(path, "signal")) for (int i = 0; i < WORKERS; i++) kill(pids[i], SIGUSR1);
  if (!strcmp(path, "timer") && !fork()) {
    timer_t t; timer_create(CLOCK_REALTIME, 0, &t); timer_settime(t, 0, &(struct itimerspec){.it_value = {5}}, 0);
    pause(); count[1].woke++; _exit(0);
  }
  sprintf(json, "{\"workers\": [%d, %d], \"timer\": [%d, %d]}", count[0].handled, count[0].woke, count[1].handled, count[1].woke);
}
"""
    )
)
ok(c.get("a", "/timer"))
nap(c, "a", 6)
kept_or_stopped(c, "a", boot)
time.sleep(0.5)
for _ in range(20):
    nap(c, "a")
    ok(c.get("a", "/signal"))
    time.sleep(0.3)
kept_or_stopped(c, "a", boot)
time.sleep(2)
got = ok(c.get("a", "/look"))
verdict(
    any(handled != woke for handled, woke in got.values()),
    f"expected pause() to return after each handler; [handled, returned] is {got}",
)
