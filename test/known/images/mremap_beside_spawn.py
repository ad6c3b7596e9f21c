"""After a wake, some threads move their own buffers with mremap, as realloc does, while another starts a command
with posix_spawn. Buffers come back with zeros or with another buffer's content. It is a race, so several apps try
at once, and the command's input is a named pipe, which draws out its start. --control leaves the sleeps out;
--no-spawn keeps them and starts no command.
"""

import sys
import threading
import time

from common import c_app
from lib import CONTROL, Cluster, unsure, verdict

folder = c_app(
    r"""
#include <spawn.h>
#include <sys/stat.h>
enum { THREADS = 6, N = 144, PAGE = 4096, SIZE = 64 * PAGE }; static char *buffers[N];
static void *move(void *n) {
  for (int k = 0; k < 400; k++) {
    char **b = &buffers[(long)n + THREADS * (rand() % (N / THREADS))];
    *b = mremap(*b, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, mmap(0, SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  }
  return 0;
}
static void *command(void *_) {
  posix_spawn_file_actions_t input; posix_spawn_file_actions_init(&input); posix_spawn_file_actions_addopen(&input, 0, "/tmp/input", O_RDONLY, 0);
  pid_t pid; posix_spawn(&pid, "/bin/cat", &input, 0, (char *[]){"cat", 0}, environ); waitpid(pid, 0, 0); return 0;
}
static void setup(void) {  // on two processors, as on a small machine
  cpu_set_t two; sched_getaffinity(0, sizeof two, &two); srand((long)&two >> 4);
  while (CPU_COUNT(&two) > 2) CPU_CLR(rand() % CPU_SETSIZE, &two);
  sched_setaffinity(0, sizeof two, &two); mkfifo("/tmp/input", 0600);
  for (int i = 0; i < N; i++) {
    buffers[i] = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int at = 0; at < SIZE; at += PAGE) *(int *)(buffers[i] + at) = i + 1;
  }
}
static void handle(const char *path, char *json) {
  pthread_t starter, movers[THREADS]; int spawns = *path == 's', zeros = 0, foreign = 0;
  if (spawns) pthread_create(&starter, 0, command, 0);
  usleep(100000); for (long i = 0; i < THREADS; i++) pthread_create(&movers[i], 0, move, (void *)i);
  usleep(100000); if (spawns) close(open("/tmp/input", O_WRONLY)), pthread_join(starter, 0);
  for (int i = 0; i < THREADS; i++) pthread_join(movers[i], 0);
  for (int i = 0; i < N; i++) for (int at = 0; at < SIZE; at += PAGE) { int v = *(int *)(buffers[i] + at); zeros += !v; foreign += v && v != i + 1; }
  sprintf(json, "[%d, %d]", zeros, foreign);
}
"""
)
c, names, results, errors = Cluster(), "abcdef", [], []
for name in names:
    c.deploy(name, folder, "--idle", "10m")
end = time.time() + (30 if CONTROL else 100)


def rounds(name):
    while time.time() < end and not any(map(any, results)):
        if not CONTROL:
            c.sleep(name)
        r = c.get(name, "/plain" if "--no-spawn" in sys.argv else "/spawn", timeout=60)
        if r.st == 200:
            results.append(r.j)
        else:
            errors.append(r)
            time.sleep(1)
        if len(results) % 2 and not CONTROL:
            c.tw("restart", name)  # or the wakes would learn to load the buffers first


threads = [threading.Thread(target=rounds, args=name) for name in names]
for t in threads:
    t.start()
for t in threads:
    t.join()
zeros, foreign = (sum(r[i] for r in results) for i in (0, 1))
if not zeros + foreign and (len(results) < 20 or any(r.st != 503 for r in errors)):
    unsure(f"{len(results)} rounds, and {errors[:2]}")
verdict(
    zeros + foreign > 0,
    f"expected every buffer as it was; in {len(results)} rounds {zeros} pages held zeros and {foreign} those of another buffer",
)
