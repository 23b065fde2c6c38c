//go:build !linux

package syncgate

import "errors"

// Attach needs Linux.
func (g *Gate) Attach() error { return errors.ErrUnsupported }
