// Frees memory lazily, empties a part of it for good as an allocator does, and forks.
//
//	lazyfree dontneed|wipeonfork|loaded|fresh|crowded
//
// It does so after a line of input. The child says whether that part is zeros: "ok" or "wrong".
// The last three empty nothing, and the child expects the old content. They differ in the one freed
// page that is in memory: it is from the image, or new. "crowded" is loaded, and many other ranges are freed next.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8192, FREED = 4000, EMPTIED = 5000, COUNT = 64 };

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	char (*pages)[PAGE] = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	memset(pages, 1, PAGES * PAGE);
	int fresh = !strcmp(argv[1], "fresh"), crowded = !strcmp(argv[1], "crowded"), kept = fresh || crowded || !strcmp(argv[1], "loaded");
	if (fresh) madvise(pages[FREED], PAGE, MADV_DONTNEED);
	dprintf(1, "ready\n");
	getchar();
	*(volatile char *)pages[FREED] = 1;
	int failed = madvise(pages[FREED], (PAGES - FREED) * PAGE, MADV_FREE);
	if (!strcmp(argv[1], "dontneed")) failed |= madvise(pages[EMPTIED], COUNT * PAGE, MADV_DONTNEED);
	if (!strcmp(argv[1], "wipeonfork")) failed |= madvise(pages[EMPTIED], COUNT * PAGE, MADV_WIPEONFORK);
	for (int i = FREED - 8; crowded && i >= 0; i -= 8) *(volatile char *)pages[i] = 1, failed |= madvise(pages[i], 8 * PAGE, MADV_FREE);
	if (kept) mremap(pages, PAGE, PAGE, 0); // it returns once the pager has caught up
	if (!fork()) {
		for (int i = EMPTIED; i < EMPTIED + COUNT; i++) failed |= pages[i][0] != kept;
		dprintf(1, failed ? "wrong\n" : "ok\n");
		_exit(0);
	}
	wait(NULL);
	pause();
}
