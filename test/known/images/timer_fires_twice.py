"""A one-shot timer that is due while the app is being saved fires twice: its signal is saved as pending, and the
timer as still running. --control leaves the sleeps out.
"""

import time

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
enum { N = 1000 }; static timer_t timers[N]; static atomic_int fired[N];
static void ring(int signal, siginfo_t *info, void *_) { fired[info->si_value.sival_int]++; }
static void setup(void) {
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = ring, .sa_flags = SA_SIGINFO | SA_RESTART}, 0);
  for (int i = 0; i < N; i++) timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = i}, &timers[i]);
}
static void handle(const char *path, char *json) {  // /arm sets one timer for each of the next 1000 ms
  int twice = 0, never = 0;
  for (int i = 0; i < N; i++) {
    twice += fired[i] > 1; never += !fired[i];
    if (*path == 'a') { fired[i] = 0; timer_settime(timers[i], 0, &(struct itimerspec){.it_value = {0, 1 + i * 1000000}}, 0); }
  }
  sprintf(json, "[%d, %d]", twice, never);
}
"""
    )
)
for n in range(1, 11):
    ok(c.get("a", "/arm"))
    nap(c, "a")
    kept_or_stopped(c, "a", boot)
    time.sleep(1.5)
    twice, never = ok(c.get("a", "/look"))
    if twice or never:
        break
verdict(twice + never > 0, f"expected each timer once; in round {n}, {twice} fired twice and {never} never")
