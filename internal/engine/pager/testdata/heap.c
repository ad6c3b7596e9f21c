// Holds a large heap, and checks or changes parts of it on request.
//
//	heap MEGABYTES [MARK]
//
// Each line of input is a verb, a seed and a count. The answer is "ok" or "wrong". The folder
// MARK is made at the first wrong page.
//
//	read   checks that many pages, drawn by the seed
//	write  changes them too, in a word that no check looks at
//	scan   checks that many pages in order, from the page SEED on
//	heads  checks the first page of that many aligned 256 KiB chunks
//	thin   zeroes what no check looks at in that many pages, so that they compress, and skips SEED after each
//	link   fills that many pages with pointers, each to the page that many later
//	chase  reads 300 of those pages, drawn by the seed, and checks where they point
//	fork   is a read in a new child
//	share  hands over to a new child, and waits for it
//	hoard  takes that many new pages
//	flock  has that many children check every page at once, and end at the next line, which is not answered
//	crew   hands over to that many children, which take lines as they come
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORDS = 512 };
static uint64_t *heap, pages;
static const char *mark;

static uint64_t mix(uint64_t x) {
	x = (x + 1) * 0x9e3779b97f4a7c15;
	x = (x ^ x >> 31) * 0xbf58476d1ce4e5b9;
	return x ^ x >> 29;
}

static void run(const char *verb, uint64_t seed, uint64_t count) {
	int right = 1;
	if (!strcmp(verb, "link"))
		for (uint64_t w = 0; w < count * WORDS; w++) heap[w] = w % WORDS % 85 == 1 ? heap[w] : (uint64_t)&heap[(w / WORDS + count) * WORDS];
	if (!strcmp(verb, "chase"))
		for (uint64_t i = 0; i < 300; i++) {
			uint64_t page = mix(mix(seed) + i) % count;
			right &= ((uint64_t *)heap[page * WORDS])[1] == mix((page + count) * WORDS + 1);
		}
	if (!strcmp(verb, "link") || !strcmp(verb, "chase")) count = 0;
	for (uint64_t i = 0; i < count; i++) {
		uint64_t first = (strcmp(verb, "scan") ? mix(mix(seed) + i) : seed + i) % pages * WORDS;
		if (!strcmp(verb, "thin")) {
			first = i * (seed + 1) * WORDS;
			for (uint64_t w = 0; w < WORDS; w++) heap[first + w] *= w % 85 == 1;
		}
		if (!strcmp(verb, "heads")) first = (i * 64 + -(uint64_t)heap / 4096 % 64) % pages * WORDS;
		for (uint64_t w = first + 1; w < first + WORDS; w += 85) right &= heap[w] == mix(w);
		if (!right && mark) mkdir(mark, 0700);
		if (!strcmp(verb, "write")) heap[first]++;
	}
	dprintf(1, right ? "ok\n" : "wrong\n");
}

static void flock(uint64_t count) {
	int hold[2];
	if (pipe(hold)) return;
	while (count--)
		if (!fork()) close(hold[1]), run("scan", 0, pages), _exit(read(hold[0], &count, 1));
	if (scanf("%*s") || close(hold[1]) || close(hold[0])) return;
	while (wait(NULL) > 0) {}
}

int main(int argc, char **argv) {
	if (argc < 2) return 2;
	pages = strtoull(argv[1], NULL, 10) * 256;
	mark = argv[2];
	heap = mmap(NULL, pages * WORDS * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (uint64_t w = 0; w < pages * WORDS; w++) heap[w] = mix(w);
	dprintf(1, "ready\n");
	char verb[16];
	for (uint64_t seed, count; scanf("%15s %lu %lu", verb, &seed, &count) == 3;) {
		if (!strcmp(verb, "share") && fork()) return wait(NULL) < 0;
		if (!strcmp(verb, "hoard")) {
			uint64_t *more = mmap(NULL, count * WORDS * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
			for (uint64_t page = 0; page < count; page++) more[page * WORDS] = (uint64_t)&more[page];
			count = 0;
		}
		if (!strcmp(verb, "flock")) {
			flock(count);
			continue;
		}
		if (!strcmp(verb, "crew")) {
			uint64_t forked = 0;
			while (forked < count && fork()) forked++;
			if (forked == count) return dprintf(1, "ok\n"), wait(NULL) < 0;
			continue;
		}
		if (strcmp(verb, "fork")) run(verb, seed, count);
		else if (fork()) wait(NULL);
		else run(verb, seed, count), _exit(0);
	}
}
