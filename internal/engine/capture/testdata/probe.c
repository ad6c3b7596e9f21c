/* Sets up one kind of kernel state, named by its argument, and prints "ready".
 * It then answers each line of input with a line about that state. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/membarrier.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(call) do { if ((long)(call) < 0) { printf("%s: %m\n", #call); exit(1); } } while (0)

static char line[256];

static int next_line(void) { return fgets(line, sizeof line, stdin) != NULL; }
static void ready(void) { puts("ready"); }
static _Noreturn void idle(void) { for (;;) pause(); }

static pthread_t start(void *(*body)(void *)) {
    pthread_t thread;
    MUST(-pthread_create(&thread, NULL, body, NULL));
    return thread;
}

static long long now_ms(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1000LL + t.tv_nsec / 1000000;
}

/* Settings of the process and of two threads. */

static void describe_thread(void) {
    char name[16];
    stack_t stack;
    sigset_t mask;
    cpu_set_t cpus;
    void *clear_tid, *robust;
    size_t robust_size;
    int death_signal;
    prctl(PR_GET_NAME, name);
    prctl(PR_GET_TID_ADDRESS, &clear_tid);
    prctl(PR_GET_PDEATHSIG, &death_signal);
    sigaltstack(NULL, &stack);
    sigprocmask(0, NULL, &mask);
    sched_getaffinity(0, sizeof cpus, &cpus);
    syscall(SYS_get_robust_list, 0, &robust, &robust_size);
    printf("[%d %s %p %p %p %zu %lx cpus=%d nice=%d policy=%d slack=%d death=%d persona=%x] ", gettid(), name, clear_tid,
           robust, stack.ss_sp, stack.ss_size, mask.__val[0], CPU_COUNT(&cpus), getpriority(PRIO_PROCESS, 0),
           sched_getscheduler(0), prctl(PR_GET_TIMERSLACK), death_signal, personality(0xffffffff));
}

static pthread_barrier_t turn;

static void *odd_thread(void *unused) {
    sigset_t mask;
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(sched_getcpu(), &cpus);
    MUST(sched_setaffinity(0, sizeof cpus, &cpus));
    sigemptyset(&mask);
    sigaddset(&mask, SIGUSR2);
    sigprocmask(SIG_BLOCK, &mask, NULL);
    MUST(sigaltstack(&(stack_t){.ss_sp = malloc(65536), .ss_size = 65536}, NULL));
    MUST(setpriority(PRIO_PROCESS, 0, 19));
    MUST(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}));
    MUST(personality(ADDR_NO_RANDOMIZE));
    prctl(PR_SET_NAME, "odd) \xff");
    prctl(PR_SET_TIMERSLACK, 123456);
    for (;;) {
        pthread_barrier_wait(&turn);
        describe_thread();
        pthread_barrier_wait(&turn);
    }
}

static void on_signal(int signal) {}

static void print_file(const char *path) {
    FILE *file = fopen(path, "r");
    for (int c; file && (c = getc(file)) != EOF;) printf(c < ' ' ? "%02x" : "%c", c);
    if (file) fclose(file);
}

static void settings(void) {
    pthread_barrier_init(&turn, NULL, 2);
    start(odd_thread);
    umask(0123);
    signal(SIGTRAP, SIG_IGN);
    sigaction(SIGHUP, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_RESTART | SA_ONSTACK}, NULL);
    sigaction(SIGCHLD, &(struct sigaction){.sa_flags = SA_NOCLDWAIT}, NULL);
    MUST(setrlimit(RLIMIT_NOFILE, &(struct rlimit){7, 9}));
    MUST(mkdir("/tmp/home", 0700) + chmod("/tmp/home", 0700) + chdir("/tmp/home"));
    MUST(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
    MUST(dprintf(open("/proc/self/oom_score_adj", O_WRONLY), "987"));
    close(3);
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    for (ready(); next_line(); puts("")) {
        char path[256] = "";
        int subreaper;
        describe_thread();
        pthread_barrier_wait(&turn);
        pthread_barrier_wait(&turn);
        for (int signal = 1; signal < 32; signal++) {
            struct sigaction action = {0};
            sigaction(signal, NULL, &action);
            printf("%p/%x ", action.sa_handler, action.sa_flags);
        }
        prctl(PR_GET_CHILD_SUBREAPER, &subreaper);
        MUST(readlink("/proc/self/exe", path, sizeof path - 1));
        printf("%s ", path);
        printf("%s umask=%o ids=%d,%d,%d,%d parent=%d break=%lx %d %d %d barrier=%ld ", getcwd(path, sizeof path), umask(0123),
               getuid(), geteuid(), getgid(), getgroups(0, NULL), getppid(), syscall(SYS_brk, 0), subreaper,
               prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0), prctl(PR_GET_DUMPABLE),
               syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
        const char *files[] = {"/proc/self/limits", "/proc/self/cmdline", "/proc/self/environ", "/proc/self/auxv", "/proc/self/oom_score_adj"};
        for (int i = 0; i < 5; i++) print_file(files[i]);
    }
}

/* Queued signals, which the first line of input takes. */
static void pending(void) {
    sigset_t all;
    siginfo_t info;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    for (int value = 1; value <= 3; value++) sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = value});
    kill(getpid(), SIGUSR1);
    kill(getpid(), SIGCONT);
    raise(SIGUSR2);
    for (ready(); next_line(); puts(""))
        while (sigtimedwait(&all, &info, &(struct timespec){0}) > 0)
            printf("%d/%d/%d/%d ", info.si_signo, info.si_code, info.si_pid, info.si_code == SI_QUEUE ? info.si_int : 0);
}

/* Two periodic timers to wait for, and two long ones whose time left is printed in hours. */
static void timers(void) {
    sigset_t all, one;
    siginfo_t info;
    timer_t unused, fast, slow;
    struct itimerspec left;
    struct itimerval cpu_left;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    for (int i = 0; i < 3; i++) MUST(timer_create(CLOCK_MONOTONIC, NULL, &unused) + timer_delete(unused));
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, .sigev_value.sival_int = 42, ._sigev_un._tid = gettid()};
    MUST(timer_create(CLOCK_MONOTONIC, &event, &fast));
    MUST(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &unused));
    MUST(timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &slow));
    MUST(timer_settime(fast, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, NULL));
    MUST(timer_settime(slow, 0, &(struct itimerspec){.it_value.tv_sec = 5 * 3600 + 1800}, NULL));
    MUST(setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL));
    MUST(setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_sec = 7 * 3600 + 1800}, NULL));
    for (ready(); next_line();) {
        for (int i = 0; i < 8; i++) {
            sigemptyset(&one);
            sigaddset(&one, i < 4 ? SIGALRM : SIGUSR1);
            MUST(sigwaitinfo(&one, &info));
        }
        MUST(timer_gettime(slow, &left) + getitimer(ITIMER_VIRTUAL, &cpu_left));
        printf("timer %d value %d, hours %ld %ld\n", info.si_timerid, info.si_int, left.it_value.tv_sec / 3600, cpu_left.it_value.tv_sec / 3600);
    }
}

static void clocks(void) {
    for (ready(); next_line();) printf("%lld %lld %lld\n", now_ms(CLOCK_MONOTONIC), now_ms(CLOCK_BOOTTIME), now_ms(CLOCK_REALTIME));
}

/* A thread that spins with known values in registers of every kind, and one in a long sleep. */

static volatile long laps, damage;

static void *spin(void *unused) {
    static const long pattern[4] = {1, 2, 3, 4};
    long seen[4], general, rounding = 0x7f80;
    __asm__ volatile("ldmxcsr %0" ::"m"(rounding));
    for (;; laps++) {
        __asm__ volatile("vmovdqu %3, %%ymm9; mov $77, %%r11; mov $3000000, %%ecx; 1: dec %%ecx; jnz 1b;"
                         "vmovdqu %%ymm9, %0; mov %%r11, %1; stmxcsr %2"
                         : "=m"(seen), "=m"(general), "=m"(rounding) : "m"(pattern) : "rcx", "r11", "xmm9", "cc");
        damage += memcmp(seen, pattern, sizeof seen) != 0 || general != 77 || rounding != 0x7f80;
    }
}

static void *long_sleep(void *unused) {
    sleep(100000);
    return damage++, NULL;
}

static void registers(void) {
    start(spin);
    start(long_sleep);
    for (ready(); next_line(); printf("damage %ld\n", damage))
        for (long seen = laps; laps < seen + 2;) usleep(100);
}

/* Sessions, groups, orphans and zombies. */

static int settled[2];

static _Noreturn void settle(void) { close(settled[1]), idle(); }

static pid_t child_in(pid_t group) {
    pid_t pid = fork();
    if (pid == 0) settle();
    MUST(setpgid(pid, group));
    return pid;
}

static void family(void) {
    int status[3];
    pid_t zombies[3];
    MUST(pipe(settled));
    child_in(child_in(0));
    pid_t gone = child_in(0);
    child_in(gone);
    kill(gone, SIGKILL), waitpid(gone, NULL, 0);
    for (int own_session = 0; own_session < 2; own_session++) {
        if ((gone = fork()) == 0) {
            if (own_session) setsid();
            if (fork() == 0) child_in(0), settle();
            _exit(0);
        }
        waitpid(gone, NULL, 0);
    }
    if (fork() == 0) setsid(), child_in(0), settle();
    if ((zombies[0] = fork()) == 0) _exit(7);
    if ((zombies[1] = fork()) == 0) raise(SIGTERM);
    child_in(zombies[2] = child_in(0));
    kill(zombies[2], SIGKILL);
    for (int i = 0; i < 3; i++) waitid(P_PID, zombies[i], NULL, WEXITED | WNOWAIT);
    close(settled[1]);
    MUST(read(settled[0], line, 1));
    sigset_t signals;
    sigfillset(&signals);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    ready(), next_line();
    sigpending(&signals);
    for (int i = 0; i < 3; i++) waitpid(zombies[i], &status[i], 0);
    pid_t next = fork();
    if (next == 0) _exit(0);
    printf("%x %x %x pending=%lx fresh=%d\n", status[0], status[1], status[2], signals.__val[0], next > zombies[2]);
    idle();
}

/* Processes, threads and signals come and go without pause. Each is checked. */

static void *nothing(void *unused) { return NULL; }

static void *churn_threads(void *unused) {
    for (;; usleep(50)) pthread_join(start(nothing), NULL);
}

static volatile sig_atomic_t handled;
static void count_signal(int signal) { handled++; }

static void *churn_signals(void *unused) {
    for (int sent = 1;; sent++) {
        raise(SIGUSR1);
        damage += handled != sent;
    }
}

static void *churn_processes(void *unused) {
    for (int status;; laps++) {
        pid_t pid = laps % 3 ? fork() : vfork();
        if (pid == 0 && laps % 3 == 1) _exit(fork() >= 0 ? 0 : 1); /* leaves an orphan */
        if (pid == 0) execl("/bin/true", "true", NULL), _exit(1);
        damage += waitpid(pid, &status, 0) != pid || status != 0;
    }
}

static void churn(void) {
    signal(SIGUSR1, count_signal);
    start(churn_threads), start(churn_signals), start(churn_processes);
    for (ready(); next_line(); printf("damage %ld\n", damage))
        for (long seen = laps; laps < seen + 3;) usleep(100);
}

/* Mappings of each kind, and a stack that must still grow. */

static int recurse(int depth) {
    volatile char frame[4096] = {1};
    return depth ? recurse(depth - 1) + frame[0] : 0;
}

static char *map(int protection, int flags, int fd, int advice) {
    char *area = mmap(NULL, 3 * 4096, protection, flags | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
    MUST(area);
    MUST(munmap(area + 2 * 4096, 4096) + madvise(area, 2 * 4096, advice));
    return area;
}

static void memory(void) {
    enum { rw = PROT_READ | PROT_WRITE };
    int file = open("/tmp/mapped", O_RDWR | O_CREAT, 0600), depth = 0;
    MUST(ftruncate(file, 2 * 4096));
    char *areas[] = {map(rw, MAP_PRIVATE, -1, MADV_DONTFORK), map(rw, MAP_PRIVATE | MAP_NORESERVE, -1, MADV_WIPEONFORK),
                     map(rw, MAP_SHARED, -1, MADV_DONTDUMP), map(rw, MAP_SHARED, file, MADV_RANDOM),
                     map(rw, MAP_PRIVATE, file, MADV_NORMAL), map(rw | PROT_EXEC, MAP_PRIVATE, -1, MADV_NORMAL)};
    for (int i = 0; i < 6; i++) areas[i][0] = i + 1;
    MUST(mprotect(areas[0] + 4096, 4096, PROT_NONE) + mlock(areas[5], 4096));
    char *low = mmap((void *)0x10000, 0x1f0000, rw, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0); /* as Shenandoah does */
    MUST(low);
    low[0] = low[0x1c0000] = 7;
    /* These need Linux 6.10 and 6.11. A recent glibc keeps its random state in droppable memory. */
    enum { mseal_call = 462, map_droppable = 0x08 };
    syscall(mseal_call, areas[5] + 4096, 4096, 0);
    char *droppable = mmap(NULL, 4096, rw, map_droppable | MAP_ANONYMOUS, -1, 0);
    if (droppable != MAP_FAILED) *droppable = 1;
    for (ready(); next_line(); puts("")) {
        unsigned char in_file;
        for (int i = 0; i < 6; i++) printf("%d ", areas[i][0]++);
        MUST(pread(file, &in_file, 1, 0));
        printf("file=%d grew=%d", in_file, recurse(depth += 200));
        if (low[0] != 7 || low[0x1c0000] != 7) printf(" low memory is lost");
        MUST(sbrk(1 << 20));
    }
}

/* A heap like V8's. Each line frees one piece and puts a new one in what was a gap. */

static sigjmp_buf on_fault;
static void leave_fault(int signal) { siglongjmp(on_fault, 1); }

static int faults(volatile char *address) { return sigsetjmp(on_fault, 1) ? 1 : (*address, 0); }

static char *piece(long number, long offset) {
    char *area = mmap((void *)(((number + 1) << 38) + offset), 1 << 18, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | (number % 2 ? MAP_NORESERVE : 0), -1, 0);
    MUST(area);
    MUST(madvise(area, 1 << 18, MADV_DONTFORK));
    area[0] = 1;
    return area;
}

static void scattered(void) {
    enum { count = 100, size = 1 << 18 };
    char *pieces[count], *freed[count];
    int sink = open("/tmp/sink", O_WRONLY | O_CREAT, 0600), round = 0;
    signal(SIGSEGV, leave_fault), signal(SIGBUS, leave_fault);
    for (int i = 0; i < count; i++) pieces[i] = piece(i, 0);
    for (ready(); next_line(); round++) {
        int sum = 0, refused = 0, gone = 0;
        for (int i = 0; i < count; i++) {
            sum += pieces[i][0] + pieces[i][size - 1];
            refused += faults(pieces[i] + size) && faults(pieces[i] - 1) && write(sink, pieces[i] + 2 * size, 1) < 0 && errno == EFAULT;
        }
        for (int i = 0; i < round; i++) gone += faults(freed[i]);
        MUST(munmap(freed[round] = pieces[round + 1], size));
        pieces[round + 1] = piece(round + 1, 1L << 30);
        printf("sum %d, gaps %d, freed %d\n", sum, refused, gone);
    }
}

/* Each line "ROUTE PAGES" sums that many scattered pages of a private and of a shared heap.
 * With workers, two forks take turns to answer, from the private heap. */
static void serve_routes(int workers) {
    int turns[2][2];
    enum { PAGE_LONGS = 512, PAGES = 16384 };
    long *heaps[2];
    for (int h = 0; h < 2; h++) {
        MUST(heaps[h] = mmap(NULL, PAGES * 4096L, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (h ? MAP_SHARED : MAP_PRIVATE), -1, 0));
        madvise(heaps[h], PAGES * 4096L, MADV_NOHUGEPAGE);
        for (long i = 0; i < PAGES; i++) heaps[h][i * PAGE_LONGS] = random();
    }
    MUST(madvise(heaps[0], PAGES * 1024L, MADV_DONTDUMP));
    MUST(pipe(turns[0]) | pipe(turns[1]) | write(turns[0][1], "", 1));
    ready();
    int me = workers > 1 && fork() != 0;
    if (me && fork() != 0) idle();
    for (char turn; read(turns[me][0], &turn, 1) == 1 && next_line(); write(turns[(me + 1) % workers][1], "", 1)) {
        unsigned long route, pages, sum = 0;
        sscanf(line, "%ld %ld", &route, &pages);
        for (unsigned long i = 0; i < 2 * pages; i++) sum += heaps[i % 2 && workers == 1][(route * 4099 + i / 2 * 53) % PAGES * PAGE_LONGS];
        printf("%lu\n", sum);
    }
}

static void routes(void) { serve_routes(1); }
static void two_workers(void) { serve_routes(2); }

static void timed_wait(void) {
    ready();
    printf("poll gave %d\n", poll(NULL, 0, 1500));
    idle();
}

/* A thread waits in the middle of a transfer. The answer is what it has moved, once the other end goes on. */
static int transfer_ends[2];
static char transferred[4 << 20];

static void *send_all(void *unused) { return (void *)write(transfer_ends[0], transferred, sizeof transferred); }
static void *receive_all(void *unused) { return (void *)recv(transfer_ends[0], transferred, 2, MSG_WAITALL); }

static void finish_transfer(int sends) {
    void *moved;
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, transfer_ends));
    MUST(write(transfer_ends[1], "a", 1));
    pthread_t thread = start(sends ? send_all : receive_all);
    ready();
    next_line();
    MUST(write(transfer_ends[1], "b", 1));
    while (pthread_tryjoin_np(thread, &moved)) recv(transfer_ends[1], line, sizeof line, MSG_DONTWAIT);
    printf("moved %ld\n", (long)moved);
    idle();
}
static void long_send(void) { finish_transfer(1); }
static void long_receive(void) { finish_transfer(0); }

/* Threads wait in calls that a stop makes fail. The answer is how often one has returned. */
static _Atomic int waiters, returns;

static void *wait_for_nothing(void *unused) {
    int kind = waiters++ % 4, pair[2], poller = epoll_create1(0);
    struct epoll_event event;
    sigset_t none;
    sigemptyset(&none);
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    MUST(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 3600}, sizeof(struct timeval)));
    for (;; returns++) {
        if (kind == 0) recv(pair[0], &event, 1, 0);
        if (kind == 1) sigwaitinfo(&none, NULL);
        if (kind == 2) epoll_wait(poller, &event, 1, -1);
        if (kind == 3) syscall(SYS_epoll_pwait2, poller, &event, 1, NULL, NULL, 0);
    }
}

static void fragile_waits(void) {
    for (int i = 0; i < 64; i++) start(wait_for_nothing);
    for (ready(); next_line();) printf("%d\n", returns);
}

/* State that cannot be saved, or stopped. */

static void *echo(void *unused) {
    for (ready(); next_line();) fputs(line, stdout);
    exit(0);
}

static void own_filter(void) {
    struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    MUST(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow}));
    echo(NULL);
}

static void stopped_child(void) {
    pid_t pid = child_in(0);
    kill(pid, SIGSTOP), waitpid(pid, NULL, WUNTRACED);
    echo(NULL);
}

static void reserved_memory(void) {
    MUST(mmap((void *)0x4d8000000000, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    echo(NULL);
}

static void *unshared_echo(void *unused) { return unshare(CLONE_FS), echo(NULL); }
static void own_folder(void) { start(unshared_echo), idle(); }
static void no_leader(void) { start(echo), pthread_exit(NULL); }

/* The parent cannot be stopped until its child has read a line. */
static void stuck(void) {
    if (vfork() == 0) _exit(write(1, "ready\n", 6) + read(0, line, sizeof line) < 0);
    echo(NULL);
}

int main(int argc, char **argv) {
#define MODE(name) if (strcmp(argv[1], #name) == 0) name()
    setlinebuf(stdout);
    MODE(settings); MODE(pending); MODE(timers); MODE(clocks); MODE(registers); MODE(family); MODE(churn); MODE(memory);
    MODE(routes); MODE(two_workers); MODE(timed_wait); MODE(fragile_waits); MODE(long_send); MODE(long_receive);
    MODE(scattered); MODE(own_filter); MODE(stopped_child); MODE(reserved_memory); MODE(own_folder); MODE(no_leader); MODE(stuck);
}
