//go:build !linux

package daemon

import "syscall"

func isClosedByPeer(syscall.Conn) bool { return false }
