/* Answers each line with the time, from a child too, and with the first byte of the clock_gettime that it found at its start.
   With an argument, a second thread is held in the handler of a signal that came inside the vDSO. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

static volatile int held;

static void hold(int signal, siginfo_t *info, void *context) {
    if (((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - getauxval(AT_SYSINFO_EHDR) < 8192)
        for (held = 1;;) pause();
}

static void *read_clock(void *own_stack) {
    static char room[1 << 16];
    if (own_stack) sigaltstack(&(stack_t){.ss_sp = room, .ss_size = sizeof room}, NULL);
    for (struct timespec now;;) clock_gettime(CLOCK_MONOTONIC, &now);
}

int main(int argc, char **argv) {
    unsigned char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    if (argc > 1) {
        pthread_t reader;
        sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = hold, .sa_flags = SA_SIGINFO | SA_ONSTACK}, NULL);
        pthread_create(&reader, NULL, read_clock, strcmp(argv[1], "own-stack") ? NULL : argv);
        for (; !held; usleep(1000)) pthread_kill(reader, SIGUSR1);
    }
    setbuf(stdout, NULL);
    puts("ready");
    for (char line[16]; fgets(line, sizeof line, stdin);) {
        struct timespec now;
        int status;
        if (!fork()) _exit(time(NULL) < 1e9);
        wait(&status);
        clock_gettime(CLOCK_REALTIME, &now);
        printf("%ld %d %d\n", now.tv_sec, status, entry[0] == 0x49 && entry[1] == 0xbb);
    }
}
