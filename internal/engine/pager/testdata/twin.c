// Does seeded random things to its memory, in a tree of processes that take turns.
//
//	twin SEED marked|unmarked
//
// With "unmarked" some memory may have no markers, so it makes none of the calls that are refused there.
// Each line of input starts a round, which prints a digest of all that it read. The line
// "all" reads everything instead. The output depends on the seed alone.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES = 3072, MAX_RUN = 48, MAX_CHILDREN = 2, MAX_DEPTH = 2, READERS = 3, SYS_MSEAL = 462 };
enum command { WORK, READ_ALL, QUIT };

// What the kernel should have at a page. Neighbours that are equal can be one area.
struct page {
	int mapping; // 0: nothing
	int prot, wipe, dontfork;
	int shared_left; // shared: the pages from here to the end of the object
};

struct child {
	pid_t pid;
	int commands, replies;
};

static struct page pages[PAGES];
static struct child children[MAX_CHILDREN];
static int depth, last_mapping, marked;
static uint64_t state, digest;

static void note(const char *what, uint64_t value) { dprintf(1, "%s %016lx\n", what, value); }

#define MUST(condition) ((condition) ? (void)0 : (note("failed: " #condition, errno), _exit(1)))

static uint64_t mix(uint64_t a, uint64_t b) {
	a = (a ^ b) * 0x9e3779b97f4a7c15;
	return a ^ a >> 29;
}
static uint64_t draw(void) { return mix(mix(++state, 1), 2); }
static int below(int n) { return draw() % n; }
static uint64_t *at(int page) { return (uint64_t *)((marked ? 0x510000000000 : 0x310000000000) + (uint64_t)page * PAGE); } // above V8's addresses, or among them
static size_t bytes(int count) { return (size_t)count * PAGE; }

static uint64_t hash(const uint64_t *words) {
	uint64_t h = 1;
	for (int i = 0; i < WORDS; i++) h = mix(h, words[i]);
	return h;
}

static void fill(int first, int count) {
	for (int i = 0; i < count * WORDS; i++) at(first)[i] = draw();
}

// alike counts the pages from first on, up to most, that are in the same state.
static int alike(int first, int most) {
	int n = 1;
	for (; n < most && first + n < PAGES; n++) {
		struct page want = pages[first];
		if (want.shared_left) want.shared_left -= n;
		if (memcmp(&want, &pages[first + n], sizeof want)) break;
	}
	return n;
}

static void map(int first, int count, int shared) {
	int flags = MAP_FIXED | MAP_ANONYMOUS | (shared ? MAP_SHARED : MAP_PRIVATE);
	MUST(mmap(at(first), bytes(count), PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED);
	last_mapping++;
	for (int i = 0; i < count; i++)
		pages[first + i] = (struct page){last_mapping, PROT_READ | PROT_WRITE, .shared_left = shared ? count - i : 0};
}

static void unmap(int first, int count) {
	MUST(munmap(at(first), bytes(count)) == 0);
	memset(&pages[first], 0, count * sizeof *pages);
}

static void extend(int last, int extra) {
	for (int i = 1; i <= extra; i++) {
		pages[last + i] = pages[last];
		if (pages[last].shared_left) pages[last + i].shared_left -= i;
	}
}

// room returns how far a mapping that ends at last could grow, if it were at to.
static int room(int last, int to) {
	int n = below(8);
	if (pages[last].shared_left && n >= pages[last].shared_left) n = pages[last].shared_left - 1;
	return to + n < PAGES ? n : 0;
}

static void move(int from, int count) {
	int to = below(PAGES - count), extra = room(from + count - 1, to + count - 1);
	if (to < from + count && from < to + count + extra) return;
	int flags = MREMAP_MAYMOVE | MREMAP_FIXED;
	// Where areas merge is not part of the contract, and one call cannot always cross them.
	if (count == 1 || mremap(at(from), bytes(count), bytes(count + extra), flags, at(to)) == MAP_FAILED) {
		unsigned char resident;
		for (int i = 0; i < count; i++)
			if (mincore(at(from + i), PAGE, &resident) == 0)
				MUST(mremap(at(from + i), PAGE, bytes(1 + (i == count - 1 ? extra : 0)), flags, at(to + i)) != MAP_FAILED);
	}
	memcpy(&pages[to], &pages[from], count * sizeof *pages);
	extend(to + count - 1, extra);
	memset(&pages[from], 0, count * sizeof *pages);
}

static void regrow(int last) {
	int extra = room(last, last);
	if (!extra) return;
	unmap(last + 1, extra);
	MUST(mremap(at(last), PAGE, bytes(1 + extra), 0) != MAP_FAILED);
	extend(last, extra);
}

// refuse makes a call that fails, over all the pages from first on. The one after the last is sealed.
static void refuse(int first) {
	if (below(2)) return MUST(munmap(at(first), bytes(PAGES + 1 - first)) != 0);
	MUST(mmap(at(first), bytes(PAGES + 1 - first), PROT_READ, MAP_FIXED | MAP_ANONYMOUS | MAP_PRIVATE, -1, 0) == MAP_FAILED);
}

static void *read_pages(void *seed) {
	uint64_t h = 0;
	for (int i = 0; i < 12; i++) {
		int page = mix((uint64_t)seed, i / 2) % (PAGES / 2 - 1) + i % 2;
		if (pages[page].prot) h = mix(h, hash(at(page)));
	}
	return (void *)h;
}

// race has threads fault on the same pages of the lower half, while events come from the upper.
static void race(void) {
	pthread_t threads[READERS];
	uint64_t seed = draw();
	for (int i = 0; i < READERS; i++) MUST(pthread_create(&threads[i], NULL, read_pages, (void *)(seed + i / 2)) == 0);
	for (int i = 0; i < 4; i++) {
		int page = PAGES / 2 + below(PAGES / 2);
		if (pages[page].mapping) MUST(madvise(at(page), PAGE, MADV_DONTNEED) == 0);
	}
	for (int i = 0; i < READERS; i++) {
		void *h;
		MUST(pthread_join(threads[i], &h) == 0);
		digest = mix(digest, (uint64_t)h);
	}
}

static void through_kernel(int page) {
	int ends[2];
	uint64_t copy[WORDS];
	MUST(pipe(ends) == 0 && write(ends[1], at(page), PAGE) == PAGE && read(ends[0], copy, PAGE) == PAGE);
	digest = mix(digest, hash(copy));
	if (pages[page].prot & PROT_WRITE) MUST(write(ends[1], &digest, 8) == 8 && read(ends[0], at(page) + 3, 8) == 8);
	close(ends[0]);
	close(ends[1]);
}

static void obey(enum command command);

static void order(struct child *c, enum command command) {
	uint64_t reply;
	MUST(write(c->commands, &command, sizeof command) == sizeof command && read(c->replies, &reply, 8) == 8);
	digest = mix(digest, reply);
	if (command == QUIT) {
		MUST(waitpid(c->pid, NULL, 0) == c->pid);
		close(c->commands);
		close(c->replies);
		c->pid = 0;
	}
}

static void spawn(struct child *c) {
	int commands[2], replies[2];
	MUST(pipe(commands) == 0 && pipe(replies) == 0);
	uint64_t seed = draw();
	pid_t pid = fork();
	MUST(pid >= 0);
	close(pid ? commands[0] : commands[1]);
	close(pid ? replies[1] : replies[0]);
	if (pid) {
		*c = (struct child){pid, commands[1], replies[0]};
		return;
	}
	state = seed;
	depth++;
	memset(children, 0, sizeof children);
	for (int i = 0; i < PAGES; i++)
		if (pages[i].dontfork) pages[i] = (struct page){0};
	for (enum command command = WORK; command != QUIT;) {
		MUST(read(commands[0], &command, sizeof command) == sizeof command);
		obey(command);
		MUST(write(replies[1], &digest, 8) == 8);
	}
	_exit(0);
}

static void step(void) {
	int first = below(PAGES - MAX_RUN), count = alike(first, 1 + below(MAX_RUN)), choice = below(24);
	struct page p = pages[first];
	int writable = p.prot & PROT_WRITE;
	if (!p.mapping || choice == 0) {
		map(first, count, !below(4));
		fill(first, below(4) ? count : 1);
		return;
	}
	int advice = -1;
	switch (choice) {
	case 1: unmap(first, count); break;
	case 2: case 3: if (marked) move(first, count); break;
	case 4: if (marked) regrow(first); break;
	case 5: advice = MADV_DONTNEED; break;
	case 6: if (writable && (marked || !p.shared_left)) advice = p.shared_left ? MADV_REMOVE : MADV_FREE; break;
	case 7: if (!p.shared_left) advice = (p.wipe = !p.wipe) ? MADV_WIPEONFORK : MADV_KEEPONFORK; break;
	case 8: advice = (p.dontfork = !p.dontfork || !marked) ? MADV_DONTFORK : MADV_DOFORK; break;
	case 9:
		p.prot = (int[]){PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE}[writable ? below(2) : 2];
		MUST(mprotect(at(first), bytes(count), p.prot) == 0);
		break;
	case 10: if (p.prot) through_kernel(first); break;
	case 11: race(); break;
	case 12: case 13: case 14: if (writable) at(first)[below(WORDS)] = draw(); break;
	case 15: if (writable) memset(at(first), 0, PAGE); break;
	case 16: {
		struct child *c = &children[below(MAX_CHILDREN)];
		if (c->pid && !below(4)) order(c, QUIT);
		else if (!c->pid && depth < MAX_DEPTH) spawn(c);
		break;
	}
	case 17: if (!below(4)) refuse(first); break;
	default:
		for (int i = 0; i < count && i < 6 && p.prot; i++) digest = mix(digest, hash(at(first + i)));
	}
	if (advice >= 0) MUST(madvise(at(first), bytes(count), advice) == 0);
	if (advice == MADV_FREE) fill(first, count); // until it is written, either content is right
	for (int i = 0; i < count && choice >= 7 && choice <= 9; i++)
		pages[first + i].prot = p.prot, pages[first + i].wipe = p.wipe, pages[first + i].dontfork = p.dontfork;
}

static void obey(enum command command) {
	for (int i = 0; i < 40 && command == WORK; i++) step();
	for (int i = 0; i < PAGES && command != WORK; i++) {
		if (!pages[i].mapping || (command == QUIT && pages[i].shared_left)) continue; // those stay lazy for the others
		if (!pages[i].prot) MUST(mprotect(at(i), PAGE, pages[i].prot = PROT_READ) == 0);
		digest = mix(digest, hash(at(i)));
	}
	for (int i = 0; i < MAX_CHILDREN; i++)
		if (children[i].pid && (command != WORK || below(4))) order(&children[i], command);
}

int main(int argc, char **argv) {
	if (argc != 3) return 2;
	marked = !strcmp(argv[2], "marked");
	state = strtoull(argv[1], NULL, 10);
	for (int first = 0; first < PAGES; first += 128) {
		map(first, 128, !below(4));
		fill(first, 120);
	}
	// Half of the seeds scatter small MADV_DONTFORK pieces as V8 does, which are restored as one area with gaps.
	for (int first = PAGES / 4, scatter = below(2); scatter && first < PAGES * 3 / 4; first += 32) {
		map(first, 24, 0);
		fill(first, 20);
		unmap(first + 24, 8);
		MUST(madvise(at(first), bytes(24), MADV_DONTFORK) == 0);
		for (int i = 0; i < 24; i++) pages[first + i].dontfork = 1;
	}
	MUST(mmap(at(PAGES), PAGE, PROT_NONE, MAP_FIXED | MAP_ANONYMOUS | MAP_PRIVATE, -1, 0) != MAP_FAILED && syscall(SYS_MSEAL, at(PAGES), PAGE, 0) == 0);
	note("ready", 0);
	for (char line[16]; fgets(line, sizeof line, stdin);) {
		obey(strcmp(line, "all\n") ? WORK : READ_ALL);
		note("round", digest);
	}
}
