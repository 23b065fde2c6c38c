package scheduler

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readProcessorTimes() (times processorTimes, err error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	var allowed unix.CPUSet
	var usage unix.Rusage
	stat, err := system.Stat()
	if err = errors.Join(err, unix.SchedGetaffinity(0, &allowed), unix.Getrusage(unix.RUSAGE_SELF, &usage)); err != nil {
		return times, err
	}
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			times.idle += cpu.Idle + cpu.Iowait
			times.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	times.own = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	return times, nil
}
