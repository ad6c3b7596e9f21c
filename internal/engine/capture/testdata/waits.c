/* Waits for an hour in every way, with a thread for each. It answers a line with the ways that have ended. */
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#define IS(name) (strcmp(way, name) == 0)

static char **ways;
static const char *volatile outcomes[64];

static int take(int signal, struct timespec *timeout) {
    sigset_t one;
    sigemptyset(&one);
    sigaddset(&one, signal);
    return sigtimedwait(&one, NULL, timeout);
}

/* Makes a call as inline code does, which counts on finding its registers as it left them. */
static int keeps_registers(long call, long first, long second, long third, long fourth) {
    long a = first, b = second, c = third, expired = call == SYS_rt_sigtimedwait ? -EAGAIN : 0;
    register long d asm("r10") = fourth;
    asm volatile("syscall" : "+a"(call), "+D"(a), "+S"(b), "+d"(c), "+r"(d) : : "rcx", "r11", "memory");
    return call == expired && a == first && b == second && c == third && d == fourth;
}

/* Returns whether the wait ended as one does whose time is up. */
static int wait_an_hour(const char *way) {
    struct timespec hour = {3600}, deadline;
    struct itimerspec hourly = {hour, hour};
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += hour.tv_sec;
    if (IS("poll")) return poll(NULL, 0, 3600000) == 0;
    if (IS("inline-poll")) return keeps_registers(SYS_poll, 0, 0, 3600000, 0);
    if (IS("inline-nanosleep")) return keeps_registers(SYS_nanosleep, (long)&hour, (long)&deadline, 0, 0);
    if (IS("inline-clock")) return keeps_registers(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, (long)&hour, (long)&deadline);
    if (IS("inline-usleep")) return keeps_registers(SYS_nanosleep, (long)&hour, 0, 0, 0) && hour.tv_sec == 3600;
    if (IS("inline-sigtimedwait")) return keeps_registers(SYS_rt_sigtimedwait, (long)&(long){0}, 0, (long)&hour, 8);
    if (IS("ppoll")) return ppoll(NULL, 0, &hour, NULL) == 0;
    if (IS("select")) return syscall(SYS_select, 0, NULL, NULL, NULL, &hour) == 0;
    if (IS("pselect")) return pselect(0, NULL, NULL, NULL, &hour, NULL) == 0;
    if (IS("nanosleep")) return syscall(SYS_nanosleep, &hour, &deadline) == 0;
    if (IS("sleep")) return sleep(3600) == 0;
    if (IS("usleep")) return usleep(3600000000) == 0;
    if (IS("deadline")) return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0;
    if (IS("sigtimedwait")) return take(SIGUSR2, &hour) < 0 && errno == EAGAIN && hour.tv_sec == 3600;
    if (IS("alarm")) return alarm(3600) == 0 && take(SIGALRM, NULL) == SIGALRM;
    if (IS("futex")) {
        sem_t never;
        return sem_init(&never, 0, 0) == 0 && sem_clockwait(&never, CLOCK_MONOTONIC, &deadline) < 0 && errno == ETIMEDOUT;
    }
    if (IS("timer")) {
        timer_t timer;
        timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer);
        timer_settime(timer, 0, &hourly, NULL);
        return take(SIGRTMIN, NULL) == SIGRTMIN && timer_getoverrun(timer) == 0 && take(SIGRTMIN, &(struct timespec){0}) < 0;
    }
    unsigned long ticks;
    int fd = timerfd_create(IS("timerfd") ? CLOCK_MONOTONIC : CLOCK_REALTIME, 0);
    return timerfd_settime(fd, 0, &hourly, NULL) == 0 && read(fd, &ticks, 8) == 8 && (ticks == 1 || IS("wall-timerfd"));
}

static double now(void) {
    struct timespec t;
    return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec + t.tv_nsec / 1e9;
}

static int hides_time_left(const char *way) { return IS("poll") || IS("usleep") || IS("sigtimedwait"); }

static void *run(void *which) {
    const char *way = ways[(long)which];
    double began = now();
    outcomes[(long)which] = !wait_an_hour(way) ? "-failed" : now() < began + 3600 && hides_time_left(way) ? "-early" : "";
    return NULL;
}

int main(int count, char **arguments) {
    sigset_t all;
    pthread_t thread;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    setlinebuf(stdout);
    ways = arguments;
    for (long i = 1; i < count; i++) pthread_create(&thread, NULL, run, (void *)i);
    for (puts("ready"); getchar() != EOF; puts(""))
        for (int i = 1; i < count; i++)
            if (outcomes[i]) printf("%s%s ", ways[i], outcomes[i]);
}
