// Times a chain of faults on scattered pages, with a little work between them.
//
//	chain MEGABYTES
//
// Each line of input is a seed and a count. The answer is each fault's time in nanoseconds.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { PAGE = 4096, MOST = 4096, WORK_NS = 20000 };

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	long pages = atol(argv[1]) * 256, took[MOST];
	volatile long (*heap)[PAGE / sizeof(long)] = mmap(NULL, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (long i = 0; i < pages; i++) heap[i][0] = i + 1;
	dprintf(1, "ready\n");
	for (unsigned seed, count; scanf("%u %u", &seed, &count) == 2 && count <= MOST;) {
		memset(took, 0, sizeof took);
		for (int i = 0; i < count; i++) {
			long page = rand_r(&seed) % pages, began = now();
			if (heap[page][0] != page + 1) return 1;
			took[i] = now() - began;
			while (now() < began + took[i] + WORK_NS) {}
		}
		for (int i = 0; i < count; i++) printf("%ld ", took[i]);
		puts(""), fflush(stdout);
	}
}
