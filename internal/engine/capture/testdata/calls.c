/* Keeps threads in the system calls, timers and clocks that its arguments name, and prints "ready".
 * It then answers each line of input with a line about what they have seen. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(call) do { if ((long)(call) < 0) { printf("%s: %m\n", #call); exit(1); } } while (0)
#define IS(name) (strcmp(kind, name) == 0)

static const char *kind;
static char line[256];

static int next_line(void) { return fgets(line, sizeof line, stdin) != NULL; }
static void ready(void) { puts("ready"); }
static void *idle(void *unused) { for (;;) pause(); }

static pthread_t start(void *(*body)(void *)) {
    pthread_t thread;
    MUST(-pthread_create(&thread, NULL, body, NULL));
    return thread;
}

/* The main thread waits in one kind of call, and prints how it ended. Other threads could take the signal too. */

static _Atomic int handled_by;
static void note_thread(int signal) { handled_by = gettid(); }

static void interrupted(void) {
    int ends[2], poller = epoll_create1(0);
    sem_t never;
    sigset_t none;
    MUST(pipe(ends) + sem_init(&never, 0, 0) + sigemptyset(&none));
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note_thread}, NULL);
    if (fork() == 0) idle(NULL);
    for (int i = 0; i < 4; i++) start(idle);
    for (ready();; handled_by = 0) {
        long result = IS("pause") ? pause() : IS("read") ? read(ends[0], line, 1) : IS("wait") ? wait(NULL)
                    : IS("poll") ? poll(NULL, 0, -1) : IS("futex") ? sem_wait(&never) : IS("suspend") ? sigsuspend(&none)
                    : IS("sleep") ? usleep(4000000000u) : epoll_wait(poller, (void *)line, 1, -1);
        printf("%ld %s, in main: %d\n", result, strerrorname_np(errno), handled_by == getpid());
    }
}

/* The main thread waits for a line, with a signal blocked for that call alone. */
static _Atomic int handled_early;
static void check_for_line(int signal) { handled_early = !poll(&(struct pollfd){0, POLLIN}, 1, 0); }

static void masked(void) {
    int poller = epoll_create1(0);
    sigset_t all;
    sigfillset(&all);
    signal(SIGUSR1, check_for_line);
    MUST(epoll_ctl(poller, EPOLL_CTL_ADD, 0, &(struct epoll_event){EPOLLIN}));
    ready();
    int events = epoll_pwait(poller, (void *)line, 1, -1, &all);
    printf("%d, handled early: %d\n", events, handled_early);
    idle(NULL);
}

/* A thread waits with a mask of the call's own, and a line cancels it. Unwinding runs its cleanup, as it would a C++ destructor. */

static int unwound;
static void note_unwinding(sigset_t *unused) { unwound = 1; }

static void *wait_masked(void *unused) {
    __attribute__((cleanup(note_unwinding))) sigset_t all;
    for (sigfillset(&all);;) ppoll(NULL, 0, NULL, &all);
}

static void cancelled(void) {
    pthread_t waiter = start(wait_masked);
    ready(), next_line();
    pthread_cancel(waiter), pthread_join(waiter, NULL);
    printf("unwound: %d\n", unwound);
    idle(NULL);
}

/* One call moves far more than its pipe or socket holds. Each line lets a part of that through. */

enum { PARTS = 6, PART_BYTES = 500000, ALL_BYTES = PARTS * PART_BYTES };
static char source[ALL_BYTES], target[ALL_BYTES];
static int ends[2];

static void *move_all(void *unused) {
    char *data = strncmp(kind, "recv", 4) ? source : target;
    struct iovec pieces[] = {{data, 7}, {data + 7, 0}, {data + 7, 1200000 - 7}, {data + 1200000, ALL_BYTES - 1200001}, {data + ALL_BYTES - 1, 1}};
    struct msghdr message = {.msg_iov = pieces, .msg_iovlen = 5};
    char control[64];
    struct mmsghdr batch = {message};
    if (IS("recvmsg")) message.msg_control = control, message.msg_controllen = 64;
    int file = memfd_create("source", 0);
    MUST(pwrite(file, source, ALL_BYTES, 0));
    long moved = IS("write") || IS("write-closed") ? write(ends[1], data, ALL_BYTES) : IS("writev") ? writev(ends[1], pieces, 5)
               : IS("send") ? send(ends[1], data, ALL_BYTES, MSG_NOSIGNAL) : IS("sendmsg") ? sendmsg(ends[1], &message, 0)
               : IS("sendmmsg") ? (sendmmsg(ends[1], &batch, 1, 0), batch.msg_len)
               : IS("recvmmsg") ? (recvmmsg(ends[1], &batch, 1, MSG_WAITALL, NULL), batch.msg_len)
               : IS("sendfile") ? sendfile(ends[1], file, NULL, ALL_BYTES)
               : IS("recv") ? recv(ends[1], data, ALL_BYTES, MSG_WAITALL) : recvmsg(ends[1], &message, MSG_WAITALL);
    return close(ends[1]), (void *)moved;
}

static void transfer(void) {
    void *moved;
    signal(SIGPIPE, SIG_IGN);
    for (int i = 0; i < ALL_BYTES; i++) source[i] = random();
    MUST(strncmp(kind, "write", 5) ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends));
    pthread_t mover = start(move_all);
    if (IS("write-closed")) poll(&(struct pollfd){ends[0], POLLIN}, 1, -1), close(ends[1]);
    ready();
    for (long done = 0, n = 1; done < ALL_BYTES && next_line();) {
        for (long end = done + PART_BYTES; done < end && n > 0; done += n)
            n = strncmp(kind, "recv", 4) ? read(ends[0], target + done, end - done) : write(ends[0], source + done, end - done);
        printf("%ld\n", done);
    }
    pthread_join(mover, &moved);
    while (next_line()) printf("moved %ld, alike: %d\n", (long)moved, memcmp(source, target, ALL_BYTES) == 0);
}

/* One call sends more packets than its socket holds. Each line takes some of them. */

enum { PACKETS = 60, PACKET_BYTES = 20000 };

static void *send_packets(void *unused) {
    struct iovec pieces[PACKETS];
    struct mmsghdr messages[PACKETS];
    for (int i = 0; i < PACKETS; i++) {
        pieces[i] = (struct iovec){source + i, PACKET_BYTES + i};
        messages[i] = (struct mmsghdr){{.msg_iov = &pieces[i], .msg_iovlen = 1}};
    }
    long sent = sendmmsg(ends[1], messages, PACKETS, 0);
    return shutdown(ends[1], SHUT_WR), (void *)(sent + messages[PACKETS - 1].msg_len);
}

static void packets(void) {
    void *sent;
    MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
    pthread_t sender = start(send_packets);
    ready();
    for (int part = 0; part < PARTS && next_line(); part++, puts(""))
        for (int i = 0; i < PACKETS / PARTS; i++) printf("%ld ", read(ends[0], target, ALL_BYTES));
    pthread_join(sender, &sent);
    while (next_line()) printf("%ld\n", (long)sent);
}

/* A thread keeps making a call that a stop could cut short, pins itself, or forks children that stay while they lack a processor. */

static _Atomic int wrong, all, child;
static void *drain(void *unused) { for (;;) MUST(read(ends[0], target, 16384)); }

static int processors(int pid) {
    cpu_set_t set;
    return sched_getaffinity(pid, sizeof set, &set) ? all : CPU_COUNT(&set);
}

static void spin_on_clock(long nanoseconds) {
    struct timespec from, now;
    clock_gettime(CLOCK_MONOTONIC, &from);
    do for (int i = 0; i < 100; i++) clock_gettime(i < 99 ? CLOCK_MONOTONIC_COARSE : CLOCK_MONOTONIC, &now);
    while (now.tv_sec == from.tv_sec && now.tv_nsec - from.tv_nsec < nanoseconds);
}

/* Gives up another one of its processors at each call, and reports whether its last choice was undone. */
static int choose_processors(void) {
    static cpu_set_t every, chosen;
    static int turn;
    cpu_set_t has;
    MUST(sched_getaffinity(0, sizeof has, &has));
    if (!turn) every = chosen = has;
    int undone = CPU_COUNT(&has) > 1 && !CPU_EQUAL(&has, &chosen);
    chosen = every;
    CPU_CLR(++turn % all, &chosen);
    return sched_setaffinity(0, sizeof chosen, &chosen), undone;
}

static void *repeat_call(void *unused) {
    enum { BYTES = 128 << 10 };
    int noise = open("/dev/urandom", O_RDONLY);
    all = processors(0);
    for (ready();; usleep(200))
        if (IS("write")) wrong += write(ends[1], source, BYTES) != BYTES;
        else if (IS("timed-write")) spin_on_clock(300000), wrong += write(ends[1], source, BYTES) != BYTES;
        else if (IS("getrandom")) wrong += getrandom(source, BYTES, 0) != BYTES;
        else if (IS("urandom")) wrong += read(noise, source, BYTES) != BYTES;
        else if (IS("pin")) wrong += choose_processors();
        else if ((child = fork())) wait(NULL);
        else for (;; usleep(1000)) if (processors(0) == all) _exit(0);
}

static void restless(void) {
    MUST(pipe(ends));
    for (start(drain), start(repeat_call); next_line();) usleep(random() % 400), printf("%d wrong\n", wrong + (processors(child) != all));
}

/* A process with threads keeps starting its program again. */

static void execs(void) {
    if (IS("first")) ready();
    for (int i = 0; i < 16; i++) start(idle);
    usleep(5000);
    MUST(execl("/proc/self/exe", "calls", "execs", NULL));
}

static void execs_at_line(void) {
    for (int i = 0; i < 300; i++) start(idle);
    ready(), next_line();
    MUST(execl("/proc/self/exe", "calls", "execs_at_line", NULL));
}

/* Threads read the clock without pause. */

static _Atomic long steps_back;

static long now(void) {
    struct timespec t;
    clock_gettime(IS("coarse") ? CLOCK_MONOTONIC_COARSE : CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

static void *watch_clock(void *unused) {
    for (long last = now(), t;; last = t) steps_back += (t = now()) < last;
}

static void clock_readers(void) {
    for (int i = 0; i < 4; i++) start(watch_clock);
    for (ready(); next_line();) printf("%ld steps back\n", steps_back);
}

/* Each line counts the signals of the last round of one-shot timers, and starts one that lasts through a save. */

static void one_shots(void) {
    enum { COUNT = 1000, GAP_NS = 100000 };
    timer_t timers[COUNT];
    sigset_t ring;
    siginfo_t info;
    sigemptyset(&ring), sigaddset(&ring, SIGRTMIN), sigprocmask(SIG_BLOCK, &ring, NULL);
    for (int i = 0; i < COUNT; i++)
        MUST(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value.sival_int = i}, &timers[i]));
    ready();
    for (int round = 0; next_line(); round++) {
        int rung[COUNT] = {0}, repeats = 0;
        for (int missing = round ? COUNT : 0; sigtimedwait(&ring, &info, missing ? NULL : &(struct timespec){0}) > 0;)
            rung[info.si_int]++ ? repeats++ : missing--;
        for (int i = 0; i < COUNT; i++) MUST(timer_settime(timers[i], 0, &(struct itimerspec){.it_value = {0, 1 + i * GAP_NS}}, NULL));
        printf("%d repeats\n", repeats);
    }
}

/* Periodic timers fall due all the time, and each has one tick for the first line to count. */
static void periodic(void) {
    enum { COUNT = 1000, GAP_NS = 100000 };
    timer_t timer;
    sigset_t ring;
    siginfo_t info;
    sigemptyset(&ring), sigaddset(&ring, SIGRTMIN), sigprocmask(SIG_BLOCK, &ring, NULL);
    for (int i = 0; i < COUNT; i++) {
        MUST(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value.sival_int = i}, &timer));
        MUST(timer_settime(timer, 0, &(struct itimerspec){{3600}, {0, 1 + i * GAP_NS}}, NULL));
    }
    int rung[COUNT] = {0}, repeats = 0, missing = COUNT;
    for (ready(); next_line(); printf("%d repeats\n", repeats))
        while (sigtimedwait(&ring, &info, missing ? NULL : &(struct timespec){0}) > 0) rung[info.si_int]++ ? repeats++ : missing--;
}

static void stopped_timers(void) {
    struct itimerval left[3];
    for (int which = 0; which < 3; which++) MUST(setitimer(which, &(struct itimerval){.it_interval = {3600}}, NULL));
    for (ready(); next_line(); puts(""))
        for (int which = 0; which < 3; which++) getitimer(which, &left[which]), printf("%ld ", left[which].it_value.tv_sec);
}

/* A thread waits for a priority-inheriting mutex, on a page that nothing else touches until the line "unlock". */

static struct { char before[16 << 20]; pthread_mutex_t lock; char after[16 << 20]; } *heap;
static void *take_lock(void *unused) { return (void *)(long)pthread_mutex_lock(&heap->lock); }

static void inheriting_mutex(void) {
    pthread_mutexattr_t attributes;
    void *result = &result;
    memset(heap = malloc(sizeof *heap), 1, sizeof *heap);
    pthread_mutexattr_init(&attributes), pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(&heap->lock, &attributes), pthread_mutex_lock(&heap->lock);
    pthread_t waiter = start(take_lock);
    for (ready(); next_line(); puts(result ? "waiting" : "taken"))
        if (line[0] == 'u') pthread_mutex_unlock(&heap->lock), pthread_join(waiter, &result);
}

/* A connect waits for room in its listener's queue, which a line makes. */

static struct sockaddr_in address = {.sin_family = AF_INET};

static void *dial(void *unused) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    MUST(setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){3600}, sizeof(struct timeval)));
    return (void *)(long)connect(fd, (void *)&address, sizeof address);
}

static void connecting(void) {
    void *result;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    MUST(bind(listener, (void *)&address, sizeof address));
    MUST(listen(listener, 0) + getsockname(listener, (void *)&address, &(socklen_t){sizeof address}));
    dial(NULL);
    MUST(poll(&(struct pollfd){listener, POLLIN}, 1, -1));
    pthread_t dialer = start(dial);
    ready(), next_line();
    MUST(accept(listener, NULL, NULL));
    pthread_join(dialer, &result);
    printf("connect gave %ld\n", (long)result);
    idle(NULL);
}

int main(int argc, char **argv) {
#define MODE(name) if (strcmp(argv[1], #name) == 0) name()
    kind = argv[argc - 1];
    setlinebuf(stdout);
    MODE(interrupted); MODE(transfer); MODE(restless); MODE(execs); MODE(execs_at_line); MODE(clock_readers); MODE(one_shots); MODE(periodic);
    MODE(stopped_timers); MODE(inheriting_mutex); MODE(connecting); MODE(packets); MODE(masked); MODE(cancelled);
}
