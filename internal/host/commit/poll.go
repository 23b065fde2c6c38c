package commit

import (
	"errors"
	"os"
	"syscall"
)

// pollWaiter yields to every connection that has input. runtime.Gosched does not: while goroutines are runnable, the
// runtime polls the network only every 10 ms, for 128 connections, and the rest wait in the kernel in order of arrival.
type pollWaiter struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
}

func newPollWaiter() (p *pollWaiter, err error) {
	p = new(pollWaiter)
	if p.reader, p.writer, err = os.Pipe(); err != nil {
		return nil, err
	}
	p.rawReader, err = p.reader.SyscallConn()
	return p, err
}

// waitForPoll makes a pipe readable, and returns when the runtime reports that. After an error it just returns early.
func (p *pollWaiter) waitForPoll() {
	var buffer [1]byte
	isWritten := false
	_ = p.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), buffer[:])
			return true
		}
		_, err := p.writer.Write(buffer[:])
		isWritten = true
		return err != nil
	})
}

func (p *pollWaiter) close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }
