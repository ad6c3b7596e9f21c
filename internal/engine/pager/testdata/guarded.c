// Has pages that it may not touch, as a guard has.
//
// Each line of input is a seed and a count. It touches so many open pages, or with 0 a closed one, and says "ok".
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, OPEN = 16384, CLOSED = 256 };

static sigjmp_buf refused;
static void go_back(int signal) { siglongjmp(refused, 1); }

int main(void) {
	volatile char (*heap)[PAGE] = mmap(NULL, (OPEN + CLOSED) * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; i < OPEN + CLOSED - 1; i++) heap[i][0] = 1; // the last stays empty
	mprotect((void *)heap[OPEN], CLOSED * PAGE, PROT_NONE);
	signal(SIGSEGV, go_back);
	dprintf(1, "ready\n");
	static unsigned seed, count;
	for (; scanf("%u %u", &seed, &count) == 2; (void)!write(1, "ok\n", 3)) {
		for (int i = 0; i < count; i++)
			if (!heap[rand_r(&seed) % OPEN][0]) return 1;
		if (!sigsetjmp(refused, 1)) return heap[OPEN + CLOSED - 1 - (count ? 0 : CLOSED / 2)][0];
	}
}
