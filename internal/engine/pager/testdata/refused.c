// After each line of input, makes a call that fails, and says "ok" if the next half of its pages is as it was.
//
//	refused sealed|limited [scattered]
//
//	sealed     munmap, over a range that ends in a sealed page
//	limited    mmap with MAP_FIXED, beyond the limit on the address space
//	scattered  the pages lie in pieces with MADV_DONTFORK, as V8's do
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8192, PIECE = 64, GAP = 8, SYS_MSEAL = 462, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED };

static int is_refused(void *pages, int sealed) {
	if (sealed) return munmap(pages, (PAGES + 1) * PAGE) != 0;
	struct rlimit usual;
	getrlimit(RLIMIT_AS, &usual);
	setrlimit(RLIMIT_AS, &(struct rlimit){PAGE, usual.rlim_max});
	void *mapped = mmap(pages, 4L * PAGES * PAGE, PROT_READ, ANONYMOUS, -1, 0);
	setrlimit(RLIMIT_AS, &usual);
	return mapped == MAP_FAILED;
}

int main(int argc, char **argv) {
	if (argc < 2) return 2;
	int kept = argc > 2 ? PIECE - GAP : PIECE;
	int (*pages)[PAGE / sizeof(int)] = mmap((void *)0x310000000000, (PAGES + 1) * PAGE, PROT_READ | PROT_WRITE, ANONYMOUS, -1, 0);
	for (int i = 0; i < PAGES; i++) pages[i][0] = i + 1;
	if (argc > 2) madvise(pages, PAGES * PAGE, MADV_DONTFORK);
	for (int i = kept; argc > 2 && i < PAGES; i += PIECE) munmap(pages[i], GAP * PAGE);
	syscall(SYS_MSEAL, pages[PAGES], PAGE, 0);
	dprintf(1, "ready\n");
	char line[16];
	for (int first = 0; fgets(line, sizeof line, stdin); first += PAGES / 2) {
		int right = is_refused(pages, !strcmp(argv[1], "sealed"));
		for (int i = first; right && i < first + PAGES / 2; i++) right = i % PIECE >= kept || pages[i][0] == i + 1;
		dprintf(1, right ? "ok\n" : "wrong\n");
	}
}
