package cluster

import "syscall"

// newProcessAttributes keeps a terminal's SIGINT from reaching the node
// directly, and ends the node if the launcher is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
