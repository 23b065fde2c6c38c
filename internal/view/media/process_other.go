//go:build !linux

package media

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
