// One thread moves a buffer, and the main thread moves another into its room. All the while a child
// has the same address space, as one of posix_spawn has until its exec.
//
// The first line is answered with "armed". After the second no page is needed until both have moved,
// and the first mover has one more event to report ahead of its move. The answer is "ok" or "wrong".
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, SIZE = 2048 * PAGE, STACK = 16 * PAGE };

static char *first, *second, *target;
static volatile int go;

static char *map(int size) { return mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

static void move(char *from, char *to) { syscall(SYS_mremap, from, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, to); }

static void await_line(void) {
	for (char c = 0; c != '\n';)
		if (syscall(SYS_read, 0, &c, 1) != 1) _exit(1);
}

static void *move_first(void *unused) {
	for (go = 1; go == 1;) syscall(SYS_sched_yield);
	move(first, target);
	return unused;
}

static int idle(void *unused) { return syscall(SYS_pause); }

int main(void) {
	first = memset(map(SIZE), 1, SIZE), second = memset(map(SIZE), 2, SIZE), target = memset(map(SIZE), 3, SIZE);
	dprintf(1, "ready\n");
	await_line();
	pthread_t thread;
	clone(idle, map(STACK) + STACK, CLONE_VM | SIGCHLD, NULL);
	pthread_create(&thread, NULL, move_first, NULL);
	while (!go) syscall(SYS_sched_yield);
	dprintf(1, "armed\n");
	await_line();
	for (go = 2; !syscall(SYS_msync, first, PAGE, MS_ASYNC);) syscall(SYS_sched_yield);
	move(second, first);
	pthread_join(thread, NULL);
	int right = 1;
	for (int at = 0; at < SIZE; at += PAGE) right &= target[at] == 1 && first[at] == 2;
	dprintf(1, right ? "ok\n" : "wrong\n");
	await_line();
}
