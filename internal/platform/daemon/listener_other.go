//go:build !linux

package daemon

import (
	"errors"
	"net"
)

func refuseConnections(net.Listener) error { return errors.ErrUnsupported }
