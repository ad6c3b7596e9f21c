"""A thread waits for a priority-inheritance mutex when the app sleeps. At the wake its restarted futex call gets
EFAULT, because the mutex's page has not come in, and glibc aborts the app. --control leaves the sleeps out.
"""

import time

from common import booted, c_app, nap, note, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
static struct { char before[16 << 20]; pthread_mutex_t lock; char after[16 << 20]; } *heap;
static atomic_int entered;
static void *waiter(void *_) { entered = pthread_mutex_lock(&heap->lock) == 0; return 0; }
static void setup(void) {
  heap = malloc(sizeof *heap); memset(heap, 1, sizeof *heap);
  pthread_mutexattr_t a; pthread_mutexattr_init(&a); pthread_mutexattr_setprotocol(&a, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&heap->lock, &a); pthread_mutex_lock(&heap->lock); spawn(waiter, 0);
}
static void handle(const char *path, char *json) { pthread_mutex_unlock(&heap->lock); usleep(300000); sprintf(json, "%d", entered); }
"""
    )
)
for _ in range(3):
    nap(c, "a")
    r = c.get("a", "/boot")
    time.sleep(0.5)
    if booted(c, "a", boot):
        said = [l for l in c.tw("logs", "a").stdout.splitlines() if "futex" in l]
        why = note(c, "a")
        verdict(
            "clean stop" not in why, f"expected a wake; the request got {r.st}, and the app booted: {why} {said[:1]}"
        )
got = ok(c.get("a", "/unlock"))
verdict(got != 1, f"expected the waiter to get the mutex, got {got}")
