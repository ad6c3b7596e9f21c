// Has eight threads read the same pages at the same time, as requests for one route do.
//
// Each line of input is a first page and a count. The pages lie far apart. The answer is how many reads were wrong.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

enum { PAGES = 1 << 13, APART = 331, THREADS = 8 };
static volatile long (*heap)[512];
static pthread_barrier_t together;
static volatile int first, count;
static _Atomic int wrong;

static void read_pages(void) {
	pthread_barrier_wait(&together);
	for (int i = 0, last = count, from = first; i < last; i++) {
		long page = from + i * APART;
		wrong += heap[page][0] != page * 512;
		pthread_barrier_wait(&together);
	}
}

static void *follow(void *) {
	for (;;) read_pages();
	return NULL;
}

int main(void) {
	heap = mmap(NULL, PAGES * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (long i = 0; i < PAGES * 512; i++) heap[i / 512][i % 512] = i % 512 ? random() << 33 ^ random() << 2 ^ random() : i;
	pthread_barrier_init(&together, NULL, THREADS);
	for (int i = 1; i < THREADS; i++) pthread_create(&(pthread_t){0}, NULL, follow, NULL);
	dprintf(1, "ready\n");
	for (int from, pages; scanf("%d %d", &from, &pages) == 2;) {
		first = from, count = pages;
		read_pages();
		dprintf(1, "%d\n", wrong);
	}
}
