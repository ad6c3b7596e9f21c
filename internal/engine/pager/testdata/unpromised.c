// After a line of input, does what lazy memory may answer otherwise than plain memory, and checks all that Linux promises of it.
//
//	unpromised join|move|discard|discard-whole
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, HALF = 4 << 20, PAGES = 32, RANGES = 300, OPEN = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

static void await_line(void) { dprintf(1, "ready\n"), getchar(); }
static int is_all(char *bytes, long count, char value) { return *bytes == value && !memcmp(bytes, bytes + 1, count - 1); }

// Grows a range of which one half is mapped after the line. If the halves have not joined, it moves each by itself.
static void join(void) {
	char *range = mmap(NULL, 2 * HALF, PROT_NONE, PRIVATE, -1, 0);
	mprotect(range, HALF, OPEN), memset(range, 1, HALF);
	await_line();
	memset(mmap(range + HALF, HALF, OPEN, PRIVATE | MAP_FIXED, -1, 0), 2, HALF);
	char *grown = mremap(range, 2 * HALF, 3 * HALF, MREMAP_MAYMOVE);
	dprintf(1, "%s, ", grown == MAP_FAILED ? strerrorname_np(errno) : "joined");
	if (grown == MAP_FAILED) {
		grown = mremap(range, HALF, 3 * HALF, MREMAP_MAYMOVE);
		mremap(range + HALF, HALF, HALF, MREMAP_MAYMOVE | MREMAP_FIXED, grown + HALF);
	}
	dprintf(1, is_all(grown, HALF, 1) && is_all(grown + HALF, HALF, 2) && is_all(grown + 2 * HALF, HALF, 0) ? "ok\n" : "wrong\n");
}

// Moves a range of which the first half is mapped after the line, and says where its halves are then.
static void move(void) {
	char *range = memset(mmap(NULL, 2 * HALF, OPEN, PRIVATE, -1, 0), 1, 2 * HALF), *to = (char *)0x310000000000;
	await_line();
	memset(mmap(range, HALF, OPEN, PRIVATE | MAP_FIXED, -1, 0), 2, HALF);
	mremap(range, 2 * HALF, 2 * HALF, MREMAP_MAYMOVE | MREMAP_FIXED, to);
	char *first = msync(to, HALF, MS_ASYNC) ? range : to, *second = msync(to + HALF, HALF, MS_ASYNC) ? range : to;
	dprintf(1, "%s, %s\n", first == second ? "together" : "apart", is_all(first, HALF, 2) && is_all(second + HALF, HALF, 1) ? "ok" : "wrong");
}

static char (*ranges)[PAGES][PAGE];
static _Atomic int emptied, wants_whole;

static void *empty_ranges(void *unused) {
	for (; emptied < RANGES - 2; usleep(1000)) madvise(ranges[emptied], sizeof *ranges, MADV_DONTNEED), emptied++;
	return NULL;
}

// A discard that has returned is whole, one that has not begun has taken nothing, and each page of one under way is old or zeros.
static int is_sound(void) {
	if (wants_whole && !is_all(*ranges[emptied], sizeof *ranges, **ranges[emptied])) return 0;
	for (int i = 0; i < PAGES; i++)
		if (!is_all(ranges[emptied][i], PAGE, 0) && !is_all(ranges[emptied][i], PAGE, 1)) return 0;
	return (!emptied || is_all(*ranges[emptied - 1], sizeof *ranges, 0)) && is_all(*ranges[emptied + 1], sizeof *ranges, 1);
}

// Forks while a thread discards ranges of many mappings.
static void discard(void) {
	int status = 0;
	ranges = memset(mmap(NULL, RANGES * sizeof *ranges, OPEN, PRIVATE, -1, 0), 1, RANGES * sizeof *ranges);
	for (int i = 0; i < RANGES * PAGES; i += 2) mprotect(ranges[i / PAGES][i % PAGES], PAGE, PROT_READ);
	await_line();
	for (pthread_create(&(pthread_t){0}, NULL, empty_ranges, NULL); emptied < RANGES - 2 && !status; wait(&status))
		if (!fork()) _exit(!is_sound());
	dprintf(1, !status && is_all(**ranges, emptied * sizeof *ranges, 0) ? "ok\n" : "wrong\n");
}

int main(int argc, char **argv) {
	wants_whole = !strcmp(argv[1], "discard-whole");
	!strcmp(argv[1], "join") ? join() : !strcmp(argv[1], "move") ? move() : discard();
	pause();
}
