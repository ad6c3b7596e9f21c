// Maps the file argv[1]. The line "read" touches all of it. Any other moves the heap over it, and exits after that many microseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int fd = open(argv[1], O_RDONLY);
  long size = lseek(fd, 0, SEEK_END);
  char line[32], *file = mmap(0, size, PROT_READ, MAP_PRIVATE, fd, 0);
  char *heap = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long at = 0; at < size; at += 4096)
    if (getrandom(heap + at, 16, 0) < 0) return 1;
  setlinebuf(stdout);
  puts("ready");
  while (fgets(line, sizeof line, stdin) && !strcmp(line, "read\n")) {
    for (long at = 0; at < size; at += 4096) (void)*(volatile char *)(file + at);
    puts("done");
  }
  puts(mremap(heap, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, file) == file ? "moved" : "failed");
  usleep(atoi(line));
  return 0;
}
