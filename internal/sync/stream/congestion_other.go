//go:build !linux

package stream

import "net"

func selectCubic(net.Conn) {}
