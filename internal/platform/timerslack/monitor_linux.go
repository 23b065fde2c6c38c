package timerslack

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include <pthread.h>
#include <sys/prctl.h>

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

static int thread_count;
static long default_slack_ns;

// A thread inherits the timer slack of its creator, and only a privileged process can change another thread's. The first
// thread that the runtime creates is its monitor, which can itself create others.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
	const long monitor_slack_ns = 1000000;
	long own_slack_ns = prctl(PR_GET_TIMERSLACK);
	int is_monitor = __atomic_fetch_add(&thread_count, 1, __ATOMIC_SEQ_CST) == 0;
	if (is_monitor) {
		default_slack_ns = own_slack_ns;
	}
	prctl(PR_SET_TIMERSLACK, is_monitor ? monitor_slack_ns : default_slack_ns);
	int result = __real_pthread_create(thread, attributes, start, argument);
	prctl(PR_SET_TIMERSLACK, own_slack_ns);
	return result;
}

static int count_threads(void) { return __atomic_load_n(&thread_count, __ATOMIC_SEQ_CST); }
*/
import "C"

// countThreads returns the number of threads that the wrapper has created.
func countThreads() int { return int(C.count_threads()) }
