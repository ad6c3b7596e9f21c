// Threads move, discard and write mappings of their own, and all of them fork. A child works on
// with its forker's mappings, and may fork again.
//
//	mob SEED
//
// Each line of input starts a round, which ends with "ok" or with what was wrong. After "all" it checks every page.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, THREADS = 4, SLOTS = 400, FIRST_PAGES = 16, MAX_PAGES = 24, MAX_DEPTH = 3 };

struct slot {
	struct page { volatile long value, rest[PAGE / sizeof(long) - 1]; } *pages;
	int count, dontfork, wipe;
	long want[MAX_PAGES];
	char freed[MAX_PAGES]; // by MADV_FREE, so zeros are right too
};

static struct worker {
	struct slot slots[SLOTS];
	unsigned seed;
} workers[THREADS];
static int depth;

static void fail(const char *what) { dprintf(1, "%s, at depth %d\n", what, depth), _exit(1); }

static int below(struct worker *w, int n) { return rand_r(&w->seed) % n; }

static void renew(struct slot *s) {
	*s = (struct slot){mmap(NULL, FIRST_PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), FIRST_PAGES};
}

static void check(struct slot *s, int first, int count) {
	for (int i = first; i < first + count; i++) {
		long value = s->pages[i].value;
		if (s->freed[i] && !value) s->want[i] = 0;
		if (value != s->want[i]) fail(value ? "wrong content" : "zeros");
	}
}

static void grow(struct slot *s, int flags) {
	if (s->count == MAX_PAGES) return;
	void *pages = mremap(s->pages, s->count * PAGE, (s->count + 1) * PAGE, flags);
	if (pages != MAP_FAILED) s->pages = pages, s->want[s->count++] = 0;
	else if (flags) fail("mremap failed");
}

static void work(struct worker *w, int steps);

static void fork_and_work(struct worker *w) {
	int status, child = syscall(SYS_fork);
	if (child) {
		if (waitpid(child, &status, 0) != child || status) fail("a child failed");
		return;
	}
	depth++;
	for (struct slot *s = w->slots; s < w->slots + SLOTS; s++) {
		if (s->dontfork) renew(s);
		if (s->wipe) memset(s->want, 0, sizeof s->want);
	}
	work(w, 30);
	for (int i = 0; i < 20; i++) {
		struct slot *s = &w->slots[below(w, SLOTS)];
		check(s, 0, s->count);
	}
	_exit(0);
}

static void work(struct worker *w, int steps) {
	while (steps--) {
		struct slot *s = &w->slots[below(w, SLOTS)];
		int first = below(w, s->count), count = 1 + below(w, s->count - first);
		switch (below(w, 16)) {
		case 0: madvise(&s->pages[first], count * PAGE, MADV_DONTNEED), memset(&s->want[first], 0, count * sizeof(long)); break;
		case 1: madvise(&s->pages[first], count * PAGE, MADV_FREE), memset(&s->freed[first], 1, count); break;
		case 2: grow(s, MREMAP_MAYMOVE); break;
		case 3: grow(s, 0); break;
		case 4: if (s->count > 2) munmap(&s->pages[--s->count], PAGE); break;
		case 5: madvise(s->pages, s->count * PAGE, (s->dontfork ^= 1) ? MADV_DONTFORK : MADV_DOFORK); break;
		case 6: madvise(s->pages, s->count * PAGE, (s->wipe ^= 1) ? MADV_WIPEONFORK : MADV_KEEPONFORK); break;
		case 7: case 8: s->pages[first].value = s->want[first] = 1 + below(w, RAND_MAX), s->freed[first] = 0; break;
		case 9: if (depth < MAX_DEPTH && !below(w, 4)) fork_and_work(w); break;
		default: check(s, first, 1);
		}
	}
}

static void *run(void *worker) { return work(worker, 400), NULL; }

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	for (int i = 0; i < SLOTS * THREADS; i++) { // so that neighbours belong to different threads
		struct slot *s = &workers[i % THREADS].slots[i / THREADS];
		renew(s);
		for (int j = 0; j < s->count; j++) s->pages[j].value = s->want[j] = 1 + i * MAX_PAGES + j;
	}
	for (int i = 0; i < THREADS; i++) workers[i].seed = atoi(argv[1]) * THREADS + i;
	dprintf(1, "ready\n");
	for (char line[16]; fgets(line, sizeof line, stdin);) {
		pthread_t threads[THREADS];
		for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, run, &workers[i]);
		for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
		for (int i = 0; i < SLOTS * THREADS && !strcmp(line, "all\n"); i++) {
			struct slot *s = &workers[i % THREADS].slots[i / THREADS];
			check(s, 0, s->count);
		}
		dprintf(1, "ok\n");
	}
}
