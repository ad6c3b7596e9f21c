// Grows a mapping over what another thread has just unmapped, and forks before the pager hears of either.
//
// The first line of input starts that thread, and is answered with "armed". From then on the program needs
// no page from the pager. After the second line the child says whether the new part is zeros: "ok" or "wrong".
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8192, KEPT = 4000, COUNT = 512 };
static char (*pages)[PAGE];
static volatile int go;

static void *unmap(void *unused) {
	while (!go) syscall(SYS_sched_yield);
	syscall(SYS_munmap, pages[KEPT], COUNT * PAGE);
	return unused;
}

int main(void) {
	pages = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	memset(pages, 1, PAGES * PAGE);
	dprintf(1, "ready\n");
	char line[16];
	syscall(SYS_read, 0, line, sizeof line);
	pthread_t thread;
	go = pthread_create(&thread, NULL, unmap, NULL);
	dprintf(1, "armed\n");
	syscall(SYS_read, 0, line, sizeof line);
	go = 1;
	while (syscall(SYS_mremap, pages, KEPT * PAGE, (KEPT + COUNT) * PAGE, 0) == -1) syscall(SYS_sched_yield);
	if (!syscall(SYS_fork)) {
		int old = 0;
		for (int i = KEPT; i < KEPT + COUNT; i++) old |= pages[i][0];
		dprintf(1, old ? "wrong\n" : "ok\n");
		_exit(0);
	}
	pause();
}
