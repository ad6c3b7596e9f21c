#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
enum { PAGES = 1 << 17 };
static volatile long (*heap)[512]; static _Atomic int seen;
static void *run(void *a) { unsigned seed = (long)a; cpu_set_t s;
 for (int i = 0; i < 250; i++) { (void)heap[rand_r(&seed) % PAGES][0]; sched_getaffinity(0, sizeof s, &s); seen += CPU_COUNT(&s) == 1; } return 0; }
int main(void) {
 heap = mmap(NULL, PAGES * 4096L, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); unsigned long x = 1;
 for (long i = 0; i < PAGES * 512L; i++) heap[i / 512][i % 512] = x = x * 6364136223846793005 + 1442695040888963407;
 dprintf(1, "ready\n");
 for (int seed, n, same; scanf("%d %d %d", &seed, &n, &same) == 3;) { pthread_t t[8];
  for (int i = 0; i < n; i++) pthread_create(t + i, 0, run, (void *)(long)(seed * 8 + i / same));
  for (int i = 0; i < n; i++) pthread_join(t[i], 0);
  dprintf(1, "%d\n", seen); }
}
