// Repeats a call that waits for the pager. "zeros" is a fault that needs no disk.
//
//	events fork|madvise|zeros COUNT
//
// It makes the calls after one line of input, and refills its pages after the next. It answers both with "ok".
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096 };

int main(int argc, char **argv) {
	if (argc != 3) return 2;
	int count = atoi(argv[2]);
	// Only the first page of each pair is ever written.
	char (*pairs)[2][PAGE] = mmap(NULL, count * sizeof(*pairs), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (const char *answer = "ready";; answer = "ok") {
		for (int i = 0; i < count; i++) pairs[i][0][0] = 1;
		dprintf(1, "%s\n", answer);
		if (scanf("%*s") == EOF) return 0;
		for (int i = 0; i < count; i++) {
			if (!strcmp(argv[1], "madvise")) madvise(pairs[i][0], PAGE, MADV_DONTNEED);
			if (!strcmp(argv[1], "zeros")) (void)*(volatile char *)pairs[i][1];
			if (!strcmp(argv[1], "fork") && (fork() ? wait(NULL) < 0 : (_exit(0), 0))) return 1;
		}
		dprintf(1, "ok\n");
		if (scanf("%*s") == EOF) return 0;
	}
}
