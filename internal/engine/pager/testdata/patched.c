// Changes some pages of a private file mapping. After each line of input it says "ok" if the mapping behaves as one.
//
//	patched named|memfd
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 600, CHANGED = 300, ZEROED = 7, OF_FILE = 1, OWN = 2, REWRITTEN = 3 };

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	int file = strcmp(argv[1], "memfd") ? open("/tmp/table", O_RDWR | O_CREAT, 0600) : memfd_create("table", 0);
	for (int i = 0; i < PAGES; i++) pwrite(file, &(char){OF_FILE}, 1, (long)i * PAGE + PAGE - 1);
	char (*pages)[PAGE] = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	for (int i = 0; i < CHANGED; i++) pages[i][PAGE - 1] = i == ZEROED ? 0 : OWN;
	mprotect(pages, 16 * PAGE, PROT_READ);
	dprintf(1, "ready\n");
	char line[16];
	for (int round = 1; fgets(line, sizeof line, stdin); round++) {
		int right = !madvise(pages[CHANGED - round], PAGE, MADV_DONTNEED); // the file's page shows again
		right &= pwrite(file, &(char){REWRITTEN}, 1, (long)(PAGES - round) * PAGE + PAGE - 1) == 1;
		for (int i = 0; i < PAGES; i++)
			right &= pages[i][PAGE - 1] == (i == ZEROED ? 0 : i < CHANGED - round ? OWN : i < PAGES - round ? OF_FILE : REWRITTEN);
		dprintf(1, right ? "ok\n" : "wrong\n");
	}
}
