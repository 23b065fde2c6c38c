//go:build !linux

package cluster

import "syscall"

// newProcessAttributes keeps a terminal's SIGINT from reaching the node directly.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
