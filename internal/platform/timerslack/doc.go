// Package timerslack lengthens the sleeps of the Go runtime's monitor thread from 20 µs to about 1 ms, on Linux. That thread polls
// for as long as any goroutine runs, which is a tenth of the CPU time of a node that wakes for each request. In return, a goroutine
// that blocks in a system call keeps its processor for up to 2 ms. See journal/decisions/host-write-path.md.
//
// A program imports the package for its effect. Timers of goroutines are as precise as before.
package timerslack
