// Threads move buffers of one size at once, so that each lands where another has just left, and some fork.
//
// The line "move" starts a round, in which few pages are read. "check" reads them all. The answer is "ok" or "wrong".
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 64, THREADS = 6, BUFFERS = 24, MOVES = 300 };

static long (*buffers[THREADS][BUFFERS])[PAGE / sizeof(long)];
static volatile int wrong;

static long number(int thread, int buffer, int page) { return 1 + (thread * BUFFERS + buffer) * PAGES + page; }

static int holds(int thread, int buffer, int page) { return buffers[thread][buffer][page][0] == number(thread, buffer, page); }

static void *move(void *arg) {
	int thread = (long)arg, status;
	unsigned seed = rand();
	for (int i = 0; i < MOVES && !wrong; i++) {
		int b = rand_r(&seed) % (i % 2 ? 2 : BUFFERS), page = rand_r(&seed) % PAGES;
		// It grows in place or moves, and the shrinking leaves room for a neighbour to grow into.
		void *moved = mremap(buffers[thread][b], PAGES * PAGE, (PAGES + 2) * PAGE, MREMAP_MAYMOVE);
		if (moved == MAP_FAILED || munmap((char *)moved + PAGES * PAGE, 2 * PAGE)) wrong = 1;
		buffers[thread][b] = moved;
		if (i % 2) { // this one always moves
			moved = mmap(NULL, PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
			if (mremap(buffers[thread][b], PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, moved) != moved) wrong = 1;
			buffers[thread][b] = moved;
		}
		if (!wrong && i % 16 == 0 && !holds(thread, b, page)) wrong = 1;
		if (i % 100 == thread) {
			int child = syscall(SYS_fork);
			for (b = 0; !child && b < BUFFERS; b++)
				if (!holds(thread, b, page)) _exit(1);
			if (!child) _exit(0);
			if (waitpid(child, &status, 0) != child || status) wrong = 1;
		}
	}
	return NULL;
}

int main(void) {
	cpu_set_t two; // a thread that another wakes on its own processor overtakes it
	sched_getaffinity(0, sizeof two, &two);
	while (CPU_COUNT(&two) > 2) CPU_CLR((rand() + getpid()) % CPU_SETSIZE, &two);
	sched_setaffinity(0, sizeof two, &two);
	for (int i = 0; i < THREADS * BUFFERS; i++) {
		int thread = i % THREADS, b = i / THREADS;
		buffers[thread][b] = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		for (int page = 0; page < PAGES; page++) buffers[thread][b][page][0] = number(thread, b, page);
	}
	dprintf(1, "ready\n");
	for (char line[16]; fgets(line, sizeof line, stdin);) {
		pthread_t threads[THREADS];
		int checks = !strcmp(line, "check\n");
		for (long i = 0; i < THREADS && !checks; i++) pthread_create(&threads[i], NULL, move, (void *)i);
		for (int i = 0; i < THREADS && !checks; i++) pthread_join(threads[i], NULL);
		for (int i = 0; i < THREADS * BUFFERS * PAGES && checks; i++) wrong |= !holds(i % THREADS, i / THREADS % BUFFERS, i / THREADS / BUFFERS);
		dprintf(1, wrong ? "wrong\n" : "ok\n");
	}
}
