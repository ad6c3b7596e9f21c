// Faults in chains, and says which of its tasks are confined to one processor.
//
// Each line of input is a verb and a number. The answer is how many of the tasks, itself included, are confined.
//
//	chain    reads 500 scattered pages, drawn by the number
//	restless is a chain under a quick timer, whose handler makes children
//	child    makes a child that stays
//	brood    makes many, the last of which makes one more as soon as the first is freed
//	pin      confines itself to that processor; -1 frees it
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

enum { PAGES = 1 << 14, MOST = 200 };
static pid_t tasks[MOST];
static volatile int count = 1;
static char stacks[MOST][16384];

static int stay(void *) {
	while (pause()) {}
	return 0;
}

static void child(int) {
	if (count < MOST) tasks[count] = clone(stay, stacks[count] + sizeof *stacks, SIGCHLD | (count > 2 ? CLONE_VM : 0), NULL), count++;
}

static int follow(void *) {
	for (cpu_set_t set; !sched_getaffinity(tasks[1], sizeof set, &set) && CPU_COUNT(&set) == 1;) usleep(50);
	child(0);
	return stay(NULL);
}

int main(void) {
	volatile long (*heap)[512] = mmap(NULL, PAGES * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (long i = 0; i < PAGES * 512; i++) heap[i / 512][i % 512] = i % 512 ? random() << 33 ^ random() << 2 ^ random() : i;
	cpu_set_t all, set;
	sched_getaffinity(0, sizeof all, &all);
	signal(SIGALRM, child);
	dprintf(1, "ready\n");
	char verb[16];
	for (int number; scanf("%15s %d", verb, &number) == 2;) {
		int restless = !strcmp(verb, "restless"), confined = 0;
		if (restless) setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, NULL);
		for (int i = 0; (restless || !strcmp(verb, "chain")) && i < 500; i++) {
			long page = rand_r((unsigned *)&number) % PAGES;
			if (heap[page][0] != page * 512) return 1;
		}
		setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);
		if (!strcmp(verb, "child")) child(0);
		if (!strcmp(verb, "brood")) {
			while (count < MOST - 2) child(0);
			tasks[count] = clone(follow, stacks[count] + sizeof *stacks, SIGCHLD | CLONE_VM, NULL), count++;
		}
		if (!strcmp(verb, "pin")) {
			if (set = all, number >= 0) {
				CPU_ZERO(&set);
				CPU_SET(number, &set);
			}
			sched_setaffinity(0, sizeof set, &set);
		}
		for (int i = 0; i < count; i++) confined += !sched_getaffinity(tasks[i], sizeof set, &set) && CPU_COUNT(&set) == 1;
		dprintf(1, "%d\n", confined);
	}
}
