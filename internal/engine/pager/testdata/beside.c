// Threads fault, are interrupted, give pages back and fork, all in the part of the heap that is being copied in.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGES = 8192, PAGE = 4096, WORDS = PAGE / 8, READERS = 2, STRIDE = 8 };

static uint64_t *heap;
static atomic_int front, wrong; // the taker's place; a page that was not as it should be, plus one
static int unmaps;

static volatile uint64_t *at(int page) { return heap + (size_t)page * WORDS; }
static uint64_t filling(int page) { return 0x9e3779b97f4a7c15 * (page + 1); }
static int isTaken(int page) { return page % STRIDE == STRIDE - 1; }

static void expect(int page, uint64_t word) {
  if (at(page)[0] != word || at(page)[WORDS - 1] != word) wrong = page + 1;
}

static void ignore(int signal) {}

// Its faults run ahead of the taker, so that their windows are on their way in when that comes.
static void *reader(void *seed) {
  for (unsigned draws = (uintptr_t)seed; front < PAGES;) {
    int page = front + rand_r(&draws) % 256;
    if (page < PAGES && !isTaken(page)) expect(page, filling(page));
  }
  return NULL;
}

static void checkInFork(int taken) {
  int status;
  if (!fork()) {
    for (int page = taken > 64 ? taken - 64 : 0; page < taken + 64 && page < PAGES; page++)
      expect(page, page <= taken && isTaken(page) ? 0 : filling(page));
    _exit(wrong != 0);
  }
  if (wait(&status) < 0 || status) wrong = taken + 1;
}

static void take(int page) {
  void *address = (void *)at(page);
  if (unmaps) mmap(address, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  else madvise(address, PAGE, MADV_DONTNEED);
}

int main(int argc, char **argv) {
  unmaps = !strcmp(argv[1], "mmap");
  heap = mmap(NULL, (size_t)PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int page = 0; page < PAGES; page++) at(page)[0] = at(page)[WORDS - 1] = filling(page);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL);
  setbuf(stdout, NULL);
  puts("ready");
  char line[16];
  if (!fgets(line, sizeof line, stdin)) return 1;

  pthread_t readers[READERS];
  for (uintptr_t i = 0; i < READERS; i++) pthread_create(&readers[i], NULL, reader, (void *)(i + getpid()));
  for (int page = STRIDE - 1; page < PAGES; page += STRIDE) {
    pthread_kill(readers[page / STRIDE % READERS], SIGUSR1); // withdraws its fault
    take(page);
    if (page % 1024 == 511) checkInFork(page);
    front = page + 1;
  }
  for (int i = 0; i < READERS; i++) pthread_join(readers[i], NULL);
  for (int page = 0; page < PAGES; page++) expect(page, isTaken(page) ? 0 : filling(page));
  wrong ? printf("page %d is wrong\n", wrong - 1) : puts("ok");
  return !fgets(line, sizeof line, stdin);
}
