// Makes many calls that the pager holds, after each line of input, and then says "ok".
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, BYTES = 1024 * PAGE, CALLS = 2000 };

int main(void) {
	void *page = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 1, BYTES);
	dprintf(1, "ready\n");
	while (getchar() != EOF) {
		for (int i = 0; i < CALLS; i++) mremap(page, PAGE, PAGE, 0);
		dprintf(1, "ok\n");
	}
}
