// Linked into another program, makes it so large that it gets its markers only when it forks.
#include <string.h>
#include <sys/mman.h>

__attribute__((constructor)) static void add_ballast(void) {
	enum { BYTES = 66 << 20 };
	memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, BYTES);
}
