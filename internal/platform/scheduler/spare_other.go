//go:build !linux

package scheduler

import "errors"

func readProcessorTimes() (processorTimes, error) { return processorTimes{}, errors.ErrUnsupported }
