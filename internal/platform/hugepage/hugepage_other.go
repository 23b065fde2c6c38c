//go:build !linux

package hugepage

func Advise([]byte) {}

func populate(_, _ uintptr) {}
