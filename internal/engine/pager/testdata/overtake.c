// Takes memory away in one thread while another is in the middle of a fork.
//
//	overtake munmap|mremap|madvise [cold] [singly] [busy] [replaced]
//
//	cold      none of the pages is loaded
//	singly    there is one call for each page
//	busy      the child begins with a call that the pager must hear of
//	replaced  after "called" empty pages move to the range, and a second fork checks them
//
// After a line of input it prints a userfaultfd for the page at GATE. Whoever asks that for fork
// events holds the fork between copying the address space and telling the pager. Then:
//
//	a line starts the fork
//	a line makes the call, and is answered with "called"
//	when the fork goes on, the child and then the parent check their pages: "ok" or "wrong"
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8192, FIRST = 4000, COUNT = 512, USER_MODE_ONLY = 1 };
#define GATE ((void *)0x10000000)
static int cold, singly, busy, replaced;
static struct page { volatile int number, rest[PAGE / sizeof(int) - 1]; } *pages;

static void *map(void *at, int count) {
	return mmap(at, count * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void await_line(void) {
	for (char c = 0; c != '\n';)
		if (read(0, &c, 1) != 1) _exit(1);
}

static void check(int first, int count, int emptied) {
	int right = 1;
	for (int i = first; i < first + count; i++) right &= pages[i].number == (emptied ? 0 : i + 1);
	dprintf(1, right ? "ok\n" : "wrong\n");
}

// After the fork has begun this needs no page from the pager, which could not supply one.
static void take_pages(const char *call, struct page *from) {
	for (int i = 0, step = singly ? 1 : COUNT; i < COUNT; i += step) {
		if (!strcmp(call, "munmap")) munmap(from + i, step * PAGE);
		if (!strcmp(call, "madvise")) madvise(from + i, step * PAGE, MADV_DONTNEED);
	}
	if (!strcmp(call, "mremap")) mremap(map(NULL, COUNT), COUNT * PAGE, COUNT * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, from);
}

static void *fork_and_check(void *unused) {
	if (!syscall(SYS_fork)) {
		if (busy) syscall(SYS_munmap, &pages[FIRST - 1], PAGE);
		check(FIRST, COUNT, 0);
		_exit(0);
	}
	wait(NULL);
	return unused;
}

int main(int argc, char **argv) {
	if (argc < 2) return 2;
	for (int i = 2; i < argc; i++) {
		cold |= !strcmp(argv[i], "cold"), singly |= !strcmp(argv[i], "singly");
		replaced |= !strcmp(argv[i], "replaced");
		busy |= !strcmp(argv[i], "busy");
	}
	pages = map(NULL, PAGES);
	for (int i = 0; i < PAGES; i++) pages[i].number = i + 1;
	dprintf(1, "ready\n");
	await_line();
	take_pages(argv[1], &pages[FIRST / 2]);
	if (!cold) (void)pages[FIRST + COUNT / 2].number;
	if (replaced) take_pages("madvise", pages);
	map(GATE, 1);
	dprintf(1, "%ld\n", syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | USER_MODE_ONLY));
	await_line();
	pthread_t thread;
	pthread_create(&thread, NULL, fork_and_check, NULL);
	await_line();
	take_pages(argv[1], &pages[FIRST]);
	dprintf(1, "called\n");
	if (replaced) {
		syscall(SYS_mremap, pages, COUNT * PAGE, COUNT * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, &pages[FIRST]);
		if (!syscall(SYS_fork)) check(FIRST, COUNT, 1), _exit(0);
	}
	pthread_join(thread, NULL);
	if (!strcmp(argv[1], "munmap")) mmap(&pages[FIRST], COUNT * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
	check(FIRST, COUNT, 1);
	await_line();
}
