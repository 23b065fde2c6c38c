//go:build unix

package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const slotPollInterval = 5 * time.Millisecond

// slotPool is a semaphore that processes share. A slot is the lock of a file, so the end of a process releases it.
type slotPool struct {
	directory string
	count     int
}

// acquireSlots waits for count free slots, or for all if the pool is smaller.
func (p slotPool) acquireSlots(count int) (release func(), err error) {
	queue, err := p.lockFile("queue", syscall.LOCK_EX) // Only its holder collects slots, so no two wait for each other.
	if err != nil {
		return nil, err
	}
	defer queue.Close()
	var acquired []io.Closer
	release = func() {
		for _, slot := range acquired {
			slot.Close()
		}
	}
	for index := 0; len(acquired) < min(count, p.count); index++ {
		if index == p.count {
			index = 0
			time.Sleep(slotPollInterval)
		}
		if slot, err := p.lockFile(strconv.Itoa(index), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			acquired = append(acquired, slot)
		} else if !errors.Is(err, syscall.EWOULDBLOCK) {
			release()
			return nil, err
		}
	}
	return release, nil
}

func (p slotPool) lockFile(name string, mode int) (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(p.directory, name), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
