// Makes many calls that the pager holds, after each line of input, and then says "ok".
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/mman.h>

enum { PAGE = 4096, CALLS = 2000 };

int main(void) {
	dprintf(1, "ready\n");
	while (getchar() != EOF) {
		void *page = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		for (int i = 0; i < CALLS; i++) mremap(page, PAGE, PAGE, 0);
		dprintf(1, "ok\n");
	}
}
