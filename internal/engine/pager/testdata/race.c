// Discards one range after another in one thread, while another forks again and again.
//
//	race cold|loaded|fresh|alone|chain|signalled
//
// The mode says what a range holds besides pages that are only in the image: nothing, a page that
// was loaded, or a new one. "alone" is cold, and the discarding thread itself forks between its calls.
// "chain" is alone, and each child carries on in its parent's place.
// "signalled" is cold, beside a thread whose faults are withdrawn by signals again and again.
// It begins after a line of input, and then says "ok" or what a child found wrong.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, RANGES = 4000, SPAN = 2, NEAR = 3, RANGES_PER_FORK = 40, SIGNAL_MICROS = 20, UNTOUCHED = 1 << 18 };
static struct page { volatile int filled, rest[PAGE / sizeof(int) - 1]; } (*ranges)[SPAN];
static volatile int begun, ended, wrong;
static int loaded, fresh, alone, chain;

static int check(int i) {
	int last = ranges[i][SPAN - 1].filled, first = fresh && i >= begun ? last : ranges[i][0].filled;
	if (first == last && (i < ended ? !last : i < begun || last)) return 0;
	dprintf(1, "range %d holds %d and %d, with %d calls begun and %d ended\n", i, first, last, begun, ended);
	return 1;
}

static void fork_and_check(void) {
	int status = 0;
	if (!syscall(SYS_fork)) {
		for (int i = ended < NEAR ? 0 : ended - NEAR; i < ended + NEAR && i < RANGES; i++)
			if (check(i)) _exit(1);
		if (chain) return;
		_exit(0);
	}
	wait(&status);
	if (chain) _exit(1);
	wrong |= status;
}

static void *fork_on(void *unused) {
	while (ended < RANGES && !wrong) fork_and_check();
	return unused;
}

static void ignore(int signal) {}

static void *fault_on(void *page) {
	for (long i = UNTOUCHED - 1; i >= 0 && ended < RANGES; i--) (void)((struct page *)page)[i].filled; // zeros are only filled ahead
	return NULL;
}

static void *signal_on(void *page) {
	pthread_t faulter;
	prctl(PR_SET_TIMERSLACK, 1);
	signal(SIGUSR1, ignore);
	pthread_create(&faulter, NULL, fault_on, page);
	while (ended < RANGES) pthread_kill(faulter, SIGUSR1), usleep(SIGNAL_MICROS);
	return NULL;
}

int main(int argc, char **argv) {
	if (argc != 2) return 2;
	loaded = !strcmp(argv[1], "loaded"), fresh = !strcmp(argv[1], "fresh");
	chain = !strcmp(argv[1], "chain"), alone = chain || !strcmp(argv[1], "alone");
	ranges = mmap(NULL, RANGES * sizeof(*ranges) + (size_t)UNTOUCHED * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; i < RANGES; i++)
		for (int j = fresh; j < SPAN; j++) ranges[i][j].filled = 1;
	dprintf(1, "ready\n");
	getchar();
	pthread_t thread;
	if (!strcmp(argv[1], "signalled")) pthread_create(&thread, NULL, signal_on, ranges[RANGES]);
	if (!alone) pthread_create(&thread, NULL, fork_on, NULL);
	for (int i = 0; i < RANGES && !wrong; i++) {
		if (loaded || fresh) ranges[i][0].filled = 1;
		begun++;
		madvise(ranges[i], sizeof(*ranges), MADV_DONTNEED);
		ended++;
		if (alone && i % RANGES_PER_FORK == 0) fork_and_check();
	}
	if (!alone) pthread_join(thread, NULL);
	dprintf(1, wrong ? "wrong\n" : "ok\n");
	pause();
}
