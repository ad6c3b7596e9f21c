// Replaces a mapping by a call that sends no event, after a line of input, and says "ok" or "wrong".
//
//	silent remap_file_pages|shmat
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8192, KEPT = 16 };

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	int attach = !strcmp(argv[1], "shmat"), right = 1;
	char (*pages)[PAGE] = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, (attach ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; i < PAGES; i++) *(int *)pages[i] = i + 1;
	dprintf(1, "ready\n");
	getchar();
	if (attach) { // what is left of the mapping then grows over the hole
		int segment = shmget(IPC_PRIVATE, (PAGES - KEPT) * PAGE, 0600);
		right = !shmdt(shmat(segment, pages[KEPT], SHM_REMAP)) && mremap(pages, KEPT * PAGE, PAGES * PAGE, 0) == pages;
		for (int i = KEPT; right && i < PAGES; i++) right = !*(int *)pages[i];
	} else {
		right = !remap_file_pages(pages, PAGE, 0, PAGES / 2, 0) && *(int *)pages[0] == PAGES / 2 + 1;
	}
	dprintf(1, right ? "ok\n" : "wrong\n");
	pause();
}
