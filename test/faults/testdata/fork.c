// A web server that tells what it sees in a page of its heap, in every way that it has: in its
// answer, its log, a write to /data, a mapping of /data, and last in its name.
//
//	GET /self  tells about one page
//	GET /fork  has a child tell about another
//	GET /told  answers with the two files
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 16384, WORD = 8 };
#define HEAD "HTTP/1.0 200 OK\r\n\r\n"
static int written, mapped;
static char *mapping, *volatile word;

static void tell(int client, volatile char *page) {
	word = *page ? "saw-one\n" : "saw-nil\n";
	dprintf(client, HEAD "%s", word);
	dprintf(1, "%s", word);
	if (write(written, word, WORD) == WORD) fsync(written);
	memcpy(mapping, word, WORD);
	msync(mapping, WORD, MS_SYNC);
}

static void name_the_end(int signal) {
	prctl(PR_SET_NAME, word);
	for (;;) pause();
}

int main(void) {
	char (*pages)[PAGE] = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	memset(pages, 1, PAGES * PAGE);
	written = open("/data/written", O_RDWR | O_CREAT | O_APPEND, 0600), mapped = open("/data/mapped", O_RDWR | O_CREAT, 0600);
	struct sockaddr_in address = {AF_INET, htons(atoi(getenv("PORT")))};
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	if (ftruncate(mapped, WORD) || bind(listener, (void *)&address, sizeof(address)) || listen(listener, 8)) return 1;
	signal(SIGPIPE, SIG_IGN);
	for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
		char text[4096] = "";
		if (read(client, text, sizeof(text) - 1) <= 0) continue;
		if (strstr(text, "GET /self")) {
			mapping = mmap(NULL, WORD, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
			tell(client, pages[PAGES / 3]);
		} else if (strstr(text, "GET /fork")) {
			if (syscall(SYS_fork)) continue;
			signal(SIGBUS, name_the_end);
			tell(client, pages[PAGES / 3 * 2]);
			name_the_end(0);
		} else {
			int size = pread(written, text, sizeof(text) - WORD, 0);
			size += pread(mapped, text + size, WORD, 0);
			dprintf(client, HEAD "%.*s", size, text);
		}
	}
}
