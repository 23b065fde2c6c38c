//go:build !linux || !cgo

package glibcmalloc

// UseHugePages does nothing without Linux and cgo.
func UseHugePages() {}
