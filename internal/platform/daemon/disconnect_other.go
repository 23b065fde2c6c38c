//go:build !linux

package daemon

import "syscall"

func isClosedByPeer(syscall.Conn) bool { return false }

func hasUnreadInput(syscall.Conn) bool { return false }
