"""A thread holds a lock, which unwinding releases as a C++ destructor would. It is half-way through a write when the app sleeps.
It is cancelled after the wake. --control leaves the sleep out.
"""

import time

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

CODE = r"""
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_t writer; static int ends[2]; static char data[1 << 20];
static void release(pthread_mutex_t **held) { pthread_mutex_unlock(*held); }
static void *write_for_ever(void *unused) {
  __attribute__((cleanup(release))) pthread_mutex_t *held = &lock;
  for (pthread_mutex_lock(held);;) write(ends[1], data, sizeof data);
}
static void setup(void) { pipe(ends); pthread_create(&writer, 0, write_for_ever, 0); }
static void handle(const char *path, char *json) {
  pthread_cancel(writer); pthread_join(writer, 0);
  strcpy(json, pthread_mutex_trylock(&lock) ? "false" : "true");
}
"""
c, boot = start(c_app(CODE, "-fexceptions"), n=1)
time.sleep(1)
nap(c, "a")
kept_or_stopped(c, "a", boot)
time.sleep(1)
released = ok(c.get("a", "/cancel"))
verdict(not released, f"expected the cancelled thread to release its lock: {released}")
