// Sets up mappings, says "ready", and after each line of input says "ok" if they behave.
//
//	layout halves|thirds|readonly   a range is opened up in steps, and then grown with mremap
//	layout sparse                   untouched tables add up to more than the machine's memory, in two forks
//	layout many                     there are too many in all its processes
//	layout file PATH                it prints the file's first byte instead
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>
#include <unistd.h>

enum { PAGE = 4096, PART = 64 * PAGE, OPEN = PROT_READ | PROT_WRITE };
static const long GB = 1L << 30;

static char *map(void *at, long size, int protection) { return mmap(at, size, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

static void say(const char *line) {
	dprintf(1, "%s\n", line);
	while (getchar() != '\n') {}
}

static void idle_fork(void) {
	if (!fork())
		for (;;) pause();
}

static int open_up(const char *how) {
	char *range = map((void *)0x200000000000, 3 * PART, PROT_NONE);
	int filled = strcmp(how, "halves") ? 3 : 1;
	mprotect(range, filled * PART, OPEN);
	memset(range, 1, filled * PART);
	if (!strcmp(how, "readonly")) mprotect(range + PART, PART, PROT_READ);
	if (!strcmp(how, "thirds")) mprotect(range + PART, PART, PROT_NONE), madvise(range + PART, PART, MADV_DONTNEED);
	say("ready");
	if (range[0] != 1 || range[filled * PART - 1] != 1 || range[filled / 2 * PART * (*how != 't')] != 1) return 0;
	mprotect(range, 3 * PART, OPEN);
	memset(range + PART, 2, PART);
	char *grown = mremap(range, 3 * PART, 6 * PART, MREMAP_MAYMOVE);
	return grown != MAP_FAILED && grown[0] == 1 && grown[PART] == 2;
}

static int sparse(void) {
	struct sysinfo machine;
	sysinfo(&machine);
	long count = (machine.totalram + machine.totalswap) / GB + 2, child = fork();
	char *tables = (char *)0x200000000000;
	for (long i = 0; i < count; i++) map(tables + i * GB, GB, OPEN)[0] = 7;
	while (!child) pause();
	say("ready");
	return tables[0] == 7 && tables[(count - 1) * GB] == 7;
}

static int many(void) {
	enum { EACH = 60000 };
	char *pages = map(NULL, EACH * PAGE, PROT_NONE);
	for (int i = 0; i < EACH; i += 2) mprotect(pages + i * PAGE, PAGE, PROT_READ);
	for (int i = 0; i < 4; i++) idle_fork();
	say("ready");
	return 1;
}

static void show(const char *path) {
	int fd = open(path, O_RDONLY);
	char *content = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, fd, 0);
	close(fd);
	for (say("ready");;) say((char[]){*content, 0});
}

int main(int argc, char **argv) {
	if (argc > 2) show(argv[2]);
	int right = !strcmp(argv[1], "sparse") ? sparse() : !strcmp(argv[1], "many") ? many() : open_up(argv[1]);
	for (;;) say(right ? "ok" : "wrong");
}
