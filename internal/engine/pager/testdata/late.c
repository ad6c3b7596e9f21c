// Discards, moves or forks the first page that has not come in, beside a thread whose faults are withdrawn again and again.
//
//	late madvise|mremap|fork
//
// It begins after a line of input, and then says "ok" or which page is wrong.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 384, OTHERS = 8192, NEAR = 3 };

static struct page { volatile int number, rest[PAGE / sizeof(int) - 1]; } *const pages = (void *)0x310000000000, *const moved = (void *)0x320000000000, *others;
static char taken[PAGES];
static atomic_int over, wrong; // a page that was not as it should be, plus one

static void expect(struct page *heap, int page, int number) {
	if (heap[page].number != number) wrong = page + 1;
}

static void linger(int signal) {
	for (volatile int i = 0; i < 5000; i++) {}
}

static void *fault_on(void *unused) {
	for (unsigned draws = getpid(); !over;) {
		int page = rand_r(&draws) % OTHERS;
		expect(others, page, page + 1);
		usleep(1000); // many more would have everything loaded
	}
	return NULL;
}

static void *signal_on(void *faulter) {
	while (!over) pthread_kill(*(pthread_t *)faulter, SIGUSR1), usleep(100);
	return NULL;
}

static void check_in_fork(int first) {
	int status;
	if (!syscall(SYS_fork)) {
		for (int page = first; page < first + NEAR && page < PAGES; page++) expect(pages, page, page + 1);
		_exit(wrong != 0);
	}
	if (wait(&status) < 0 || status) wrong = first + 1;
}

int main(int argc, char **argv) {
	int discards = !strcmp(argv[1], "madvise"), moves = !strcmp(argv[1], "mremap"), flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
	mmap(pages, PAGES * PAGE, PROT_READ | PROT_WRITE, flags | MAP_FIXED, -1, 0);
	others = mmap(NULL, OTHERS * PAGE, PROT_READ | PROT_WRITE, flags, -1, 0);
	for (int page = 0; page < PAGES; page++) pages[page].number = page + 1;
	for (int page = 0; page < OTHERS; page++) others[page].number = page + 1;
	sigaction(SIGUSR1, &(struct sigaction){.sa_handler = linger, .sa_flags = SA_RESTART}, NULL);
	dprintf(1, "ready\n");
	getchar();

	prctl(PR_SET_TIMERSLACK, 1);
	pthread_t faulter, signaller;
	pthread_create(&faulter, NULL, fault_on, NULL);
	pthread_create(&signaller, NULL, signal_on, &faulter);
	unsigned char resident;
	for (unsigned page = 0, draws = getpid(); page < PAGES; page++) {
		if (mincore(&pages[page], PAGE, &resident) || resident) continue;
		if (discards) taken[page] = !madvise(&pages[page], PAGE, MADV_DONTNEED);
		else if (moves) taken[page] = mremap(&pages[page], PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, &moved[page]) != MAP_FAILED;
		else check_in_fork(page);
		usleep(600 + rand_r(&draws) % 600); // an unread event would keep the late copy out
	}
	over = 1;
	pthread_join(signaller, NULL);
	pthread_join(faulter, NULL);
	for (int page = 0; page < PAGES; page++) expect(taken[page] && moves ? moved : pages, page, taken[page] && discards ? 0 : page + 1);
	wrong ? dprintf(1, "page %d is wrong\n", wrong - 1) : dprintf(1, "ok\n");
	for (;;) pause();
}
