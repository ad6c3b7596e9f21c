// A child holds robust mutexes in shared memory. After a line of input it is killed, and the parent says "ok" if it learns of that.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { APART = 8 << 20, MUTEXES = 3, BYTES = (MUTEXES + 1) * APART };

int main(void) {
	char *shared = memset(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 1, BYTES);
	pthread_mutexattr_t kind;
	pthread_mutexattr_init(&kind);
	pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
	pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
	pthread_mutex_t *mutexes[MUTEXES];
	for (int i = 0; i < MUTEXES; i++) pthread_mutex_init(mutexes[i] = (void *)(shared + (i + 1) * APART - 16), &kind); // across two pages
	int child = fork(), right = 1;
	for (int i = 0; !child && i < MUTEXES; i++) pthread_mutex_lock(mutexes[i]);
	if (!child) dprintf(1, "ready\n"), pause();
	getchar();
	kill(child, SIGKILL);
	wait(NULL);
	for (int i = 0; i < MUTEXES; i++) right &= pthread_mutex_trylock(mutexes[i]) == EOWNERDEAD;
	dprintf(1, right ? "ok\n" : "wrong\n");
	pause();
}
