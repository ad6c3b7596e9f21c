// Makes many calls on shared memory, after each line of input, and then says "ok".
// It does so under a fast timer whose handler does not restart calls.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>

enum { PAGE = 4096, BYTES = 1024 * PAGE, CALLS = 2000 };

static void ignore(int signal) {}

int main(void) {
	void *page = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 1, BYTES);
	dprintf(1, "ready\n");
	while (getchar() != EOF) {
		int failed = 0;
		sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
		setitimer(ITIMER_REAL, &(struct itimerval){{0, 100}, {0, 100}}, NULL);
		for (int i = 0; i < CALLS; i++) failed |= mremap(page, PAGE, PAGE, 0) != page;
		setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);
		dprintf(1, failed || ((char *)page)[BYTES - 1] != 1 ? "wrong\n" : "ok\n");
	}
}
