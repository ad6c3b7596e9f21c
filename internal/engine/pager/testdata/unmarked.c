// After a line of input, and under a fast timer whose handler does not restart calls, makes the calls that the pager
// cannot follow on memory without markers. It prints each one's outcome if that is always the same, and whether the memory is whole.
//
//	unmarked shared|scattered
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>

enum { PAGE = 4096, PAGES = 2048, PIECE = 64 };

static void ignore(int signal) {}

#define TRY(call) do { \
	int first = 0, varies = 0; \
	for (int i = 0; i < 2000; i++) errno = 0, call, varies |= errno != (first = i ? first : errno); \
	dprintf(1, "%s ", varies ? "varies" : strerrorname_np(first)); \
} while (0)

int main(int argc, char **argv) {
	int shared = !strcmp(argv[1], "shared"), whole = 1;
	char (*pages)[PAGE] = mmap((void *)0x310000000000, PAGES * PAGE, PROT_READ | PROT_WRITE, (shared ? MAP_SHARED : MAP_PRIVATE) | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; i < PAGES; i++) *(int *)pages[i] = i + 1;
	for (int i = 0; i < PAGES && !shared; i += PIECE) madvise(pages[i], PIECE * PAGE, MADV_DONTFORK), munmap(pages[i + PIECE - 1], PAGE);
	for (dprintf(1, "ready\n"); getchar() != EOF; dprintf(1, whole ? "whole\n" : "damaged\n")) {
		sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
		setitimer(ITIMER_REAL, &(struct itimerval){{0, 100}, {0, 100}}, NULL);
		TRY(mremap(pages, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, 0x510000000000));
		TRY(madvise(pages, PAGE, shared ? MADV_REMOVE : MADV_DOFORK));
		TRY(remap_file_pages(pages, PAGE, 0, PAGES / 2, 0));
		setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);
		for (int i = 0; i < PAGES; i++) whole &= i % PIECE == PIECE - 1 || *(int *)pages[i] == i + 1;
	}
}
