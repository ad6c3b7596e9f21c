// Threads move buffers while another forks, after a line of input. The answer is "ok" or "wrong".
//
//	bystanders fork|fork-moves
//
//	fork        each child looks for every buffer, wherever the fork has caught it
//	fork-moves  each child first moves a buffer of its own
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8, SIZE = PAGES * PAGE, THREADS = 6, BUFFERS = THREADS * 40, MOVES = 80, LOOKS = 8 };

static struct { char *volatile at, *volatile next; } buffers[BUFFERS + 1];
static atomic_int moving = THREADS, wrong;

static char *map(int protection) { return mmap(NULL, SIZE, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

// A target is often the room that another thread has just left.
static void *move(void *thread) {
	for (int i = 0; i < MOVES; i++) {
		int b = ((long)thread + i * THREADS) % BUFFERS;
		char *next = buffers[b].next = map(PROT_NONE);
		if (mremap(buffers[b].at, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, next) != next) wrong = 1;
		buffers[b].at = next;
	}
	moving--;
	return NULL;
}

// Until the move, its target cannot be read.
static int holds(int b, int page, int pipe) {
	char *next = buffers[b].next, *at = next && next != buffers[b].at && write(pipe, next, 1) == 1 ? next : buffers[b].at;
	return *(int *)(at + page * PAGE) == 1 + b * PAGES + page;
}

static int check_fork(int moves) {
	int ends[2], right = 1;
	char *own = buffers[BUFFERS].at;
	if (moves) own = (char *)syscall(SYS_mremap, own, SIZE / 2, SIZE, MREMAP_MAYMOVE);
	if (pipe(ends)) return 1;
	for (int b = 0; b < BUFFERS; b++)
		if (buffers[b].next != buffers[b].at || b % LOOKS == 0) right &= holds(b, b % PAGES, ends[1]);
	return !right || *(int *)own != 1 + BUFFERS * PAGES;
}

int main(int argc, char **argv) {
	cpu_set_t two; // a thread that another wakes on its own processor overtakes it
	sched_getaffinity(0, sizeof two, &two);
	for (srand((long)&two >> 4); CPU_COUNT(&two) > 2;) {
		int cpu = rand() % CPU_SETSIZE;
		CPU_CLR(cpu, &two);
	}
	if (argc != 2 || sched_setaffinity(0, sizeof two, &two)) return 2;
	for (int b = 0; b <= BUFFERS; b++) {
		buffers[b].at = buffers[b].next = map(PROT_READ | PROT_WRITE);
		for (int page = 0; page < PAGES; page++) *(int *)(buffers[b].at + page * PAGE) = 1 + b * PAGES + page;
	}
	dprintf(1, "ready\n");
	getchar();
	int moves = !strcmp(argv[1], "fork-moves"), status;
	pthread_t threads[THREADS];
	for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, move, (void *)i);
	while (moving) {
		if (!syscall(SYS_fork)) _exit(check_fork(moves));
		if (wait(&status) < 0 || status) wrong = 1;
	}
	for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
	for (int i = 0; i < BUFFERS * PAGES; i++) wrong |= !holds(i / PAGES, i % PAGES, -1);
	dprintf(1, wrong ? "wrong\n" : "ok\n");
	for (;;) pause();
}
