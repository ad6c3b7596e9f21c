/* A thread waits in the call that the argument names, and SIGUSR1 is blocked only by that call's mask, if it has one.
 * Each line of input is answered with how often the call has failed with EINTR, and how often the handler has run. */
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/select.h>

#define IS(name) (strcmp(argv[1], name) == 0)

static _Atomic int interrupted, handled;
static void count(int signal) { handled++; }

static void *answer(void *unused) {
    for (dprintf(1, "ready\n"); getchar() != EOF;) dprintf(1, "interrupted %d, handled %d\n", interrupted, handled);
    return NULL;
}

int main(int argc, char **argv) {
    int poller = epoll_create1(0);
    struct epoll_event event;
    sigset_t all, own, mask;
    sigfillset(&all), sigemptyset(&mask), sigaddset(&mask, SIGUSR1), signal(SIGUSR1, count);
    sigprocmask(SIG_SETMASK, &all, &own), pthread_create(&(pthread_t){0}, NULL, answer, NULL), sigprocmask(SIG_SETMASK, &own, NULL);
    for (;; interrupted++) {
        int result = IS("epoll_wait") ? epoll_wait(poller, &event, 1, 3600000) : IS("epoll_pwait") ? epoll_pwait(poller, &event, 1, -1, &mask)
                   : IS("ppoll") ? ppoll(NULL, 0, NULL, &mask) : IS("pselect") ? pselect(0, NULL, NULL, NULL, NULL, &mask) : sigsuspend(&mask);
        if (result >= 0 || errno != EINTR) return 1;
    }
}
