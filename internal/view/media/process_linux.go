package media

import "syscall"

// newProcessAttributes makes a process end with the node, also if that is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
