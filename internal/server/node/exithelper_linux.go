//go:build cgo && !race

package node

/*
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static int exit_pipe[2];

// The helper shares the thread-local storage of its creator, so it makes only raw system calls.
static int run_exit_helper(void *unused) {
#ifdef SYS_close_range
	char byte;
	struct timespec delay = {0, 20 * 1000 * 1000};
	syscall(SYS_prctl, PR_SET_NAME, "exit-helper", 0, 0, 0);
	if (syscall(SYS_close_range, 0, exit_pipe[0] - 1, 0) == 0 &&
		syscall(SYS_close_range, exit_pipe[0] + 1, ~0U, 0) == 0) {
		syscall(SYS_read, exit_pipe[0], &byte, 1);
		syscall(SYS_nanosleep, &delay, 0);
	}
#endif
	return 0;
}

static void start_exit_helper(void) {
	static char stack[64 << 10] __attribute__((aligned(16)));
	sigset_t all, previous;
	// A node that has replaced itself is still the parent of its earlier helpers.
	while (waitpid(-1, NULL, WNOHANG | __WCLONE) > 0) {
	}
	if (pipe2(exit_pipe, O_CLOEXEC) != 0) {
		return;
	}
	// The Go runtime's signal handlers must not run in the helper.
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &previous);
	clone(run_exit_helper, stack + sizeof stack, CLONE_VM, NULL);
	pthread_sigmask(SIG_SETMASK, &previous, NULL);
	close(exit_pipe[0]);
}
*/
import "C"

import "sync"

// startExitHelper makes a crash close the node's connections at once, so that its peers and clients fail over.
//
// Linux frees a dead process's memory before it closes its sockets, which takes about 0.1 s per GiB. The helper is an
// idle process that shares the memory, but no socket or file, and exits just after the node. It then pays for the
// freeing. If it cannot start or is killed too, a failover only takes longer. See journal/failover.md.
var startExitHelper = sync.OnceFunc(func() { C.start_exit_helper() })
