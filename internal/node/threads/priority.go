package threads

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// precedence is in steps of niceness. It is worth nine times as much of a busy core.
const precedence = 10

// GoFirst is for a process that many clusters wait for. Without CAP_SYS_NICE, or a limit that allows it, nothing changes.
func GoFirst() {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task") // a sandbox may have none
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, 20-inverted-precedence) // it then runs as it is
	}
	setSessionNice(-precedence)
}

// StandBack leaves a busy host's CPU to the others for a while, and for no longer if that is zero. Outside control groups Linux shares
// it equally among sessions, so fifty members get fifty shares, and all their clients together one.
func StandBack(lasting time.Duration) {
	if lasting > 0 {
		setSessionNice(precedence)
	}
	time.AfterFunc(lasting, func() { setSessionNice(0) })
}

// setSessionNice leaves a session alone that is another process's. It needs root, since the kernel
// limits others' changes to ten a second on the whole host, and might refuse the one that undoes another.
func setSessionNice(nice int) {
	if session, _ := unix.Getsid(0); session == os.Getpid() && os.Geteuid() == 0 {
		_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0) // a kernel may have none, or refuse
	}
}
