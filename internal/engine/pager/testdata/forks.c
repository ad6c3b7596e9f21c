// Forks after a line of input, and says "ok" if every fork worked and its child had the parent's memory.
//
//	forks plain|timed|fresh|busy|remaps
//
//	timed   forks often, under a fast timer whose handler is set after that line and does not restart calls
//	fresh   forks from code that is mapped after that line
//	busy    has its pages in many runs, and forks beside a thread that discards again and again
//	remaps  under that timer, first moves its pages again and again
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 20000, RUNS = 8192 };

static void ignore(int signal) {}

static pid_t fork_afresh(void) {
	static const unsigned char code[] = {0xb8, SYS_fork, 0, 0, 0, 0x0f, 0x05, 0xc3}; // mov eax; syscall; ret
	void *page = mmap((void *)0x310000000000, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	return ((pid_t(*)(void))memcpy(page, code, sizeof code))();
}

static void *discard_on(void *page) {
	while (!madvise(page, PAGE, MADV_DONTNEED)) usleep(20);
	return NULL;
}

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	int remaps = !strcmp(argv[1], "remaps"), timed = remaps || !strcmp(argv[1], "timed"), status = 0;
	char (*pages)[PAGE] = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	memset(pages, 1, PAGES * PAGE);
	int busy = !strcmp(argv[1], "busy");
	char (*runs)[2][PAGE] = mmap(NULL, RUNS * sizeof *runs, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; busy && i < RUNS; i++) runs[i][0][0] = 1;
	dprintf(1, "ready\n");
	getchar();
	if (timed) sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
	if (busy) pthread_create(&(pthread_t){0}, NULL, discard_on, runs);
	if (timed) setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
	for (long i = 0; remaps && i < 500 && !status; i++) {
		pages = mremap(pages, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, 0x310000000000 + (i % 3 << 30));
		status = pages == MAP_FAILED;
	}
	for (int i = 0; i < (timed ? 100 : 1) && !status; i++) {
		pid_t child = strcmp(argv[1], "fresh") ? fork() : fork_afresh();
		if (!child) _exit(pages[PAGES / 2 + i][0] != 1);
		if (child < 0) status = 1;
		while (child > 0 && wait(&status) < 0 && errno == EINTR) {}
	}
	setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);
	dprintf(1, status ? "wrong\n" : "ok\n");
	for (;;) pause();
}
