package media

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/media/resize"
)

const (
	maxFFmpegProcesses = 2
	ffmpegTimeout      = time.Minute
	// One processor transcodes 1080p60 in about real time. Those processes are counted apart, so that they delay no copy.
	maxTranscodings    = 1
	transcodingTimeout = 30 * time.Minute
	// maxWaitFactor is how many timeouts of a pool a job may wait for its turn.
	maxWaitFactor = 4
	// maxRetainedOriginals bounds the jobs that wait for a pool with an open original.
	maxRetainedOriginals = 3
	// ffmpegNiceness gives ffmpeg a third of the weight of a node's thread. At 19, a busy machine would starve it.
	ffmpegNiceness = 5
	// maxFFmpegMemoryBytes covers the reference frames of 4K video with 10 bits.
	maxFFmpegMemoryBytes = 640 << 20
	// maxFFmpegOutputBytes is needed because the samples of an MP4 can overlap, and the muxer for HLS ignores the option -fs.
	maxFFmpegOutputBytes = 2 * MaxVideoBytes
	maxFFmpegLogBytes    = 16 << 10
)

// limitScript limits a program before its first instruction, which os/exec cannot. The units are KiB for -d and 512 bytes for -f.
// The CPU time ends a process that has outlived its node, on a system where newProcessAttributes cannot.
var limitScript = fmt.Sprintf(`ulimit -c 0; ulimit -d %d; ulimit -f %d; ulimit -t %.0f; exec "$0" "$@"`,
	maxFFmpegMemoryBytes>>10, maxFFmpegOutputBytes>>9, 2*transcodingTimeout.Seconds())

// processPool bounds the number and the duration of one kind of ffmpeg process. An account has one at a time.
type processPool struct {
	queue, retainedOriginals *fairQueue
	timeout                  time.Duration
}

func newProcessPool(processCount int64, timeout time.Duration) processPool {
	return processPool{&fairQueue{capacity: processCount, accountCapacity: 1}, &fairQueue{capacity: maxRetainedOriginals, accountCapacity: 1}, timeout}
}

// runTurn calls work, which runs one process at a time. All of them share one turn, so that a job waits only once.
func (p processPool) runTurn(ctx context.Context, blob hostedBlob, work func(context.Context) error) error {
	waitCtx, cancelWait := context.WithTimeout(ctx, maxWaitFactor*p.timeout)
	defer cancelWait()
	release, err := p.queue.acquire(waitCtx, blob, 1)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	return work(ctx)
}

// ffmpegInput is a blob that ffmpeg reads as one format whatever its content, because other formats can name further files and URLs.
type ffmpegInput struct {
	programPath string
	blob        hostedBlob
	file        *os.File
	format      string
	workspace   string
	// rotates applies the display matrix or the Exif orientation to decoded frames.
	rotates bool
}

// logTail keeps the last maxFFmpegLogBytes.
type logTail []byte

func (l *logTail) Write(data []byte) (int, error) {
	*l = append(*l, data...)
	*l = (*l)[max(0, len(*l)-maxFFmpegLogBytes):]
	return len(data), nil
}

// runFFmpeg returns the end of the log. The caller has a turn of a processPool.
func (i ffmpegInput) runFFmpeg(ctx context.Context, stdout io.Writer, outputArgs ...string) ([]byte, error) {
	if _, err := i.file.Seek(0, io.SeekStart); err != nil { // On some systems, /dev/fd/3 shares this offset.
		return nil, err
	}
	args := []string{"-c", limitScript, i.programPath, "-nostdin", "-hide_banner", "-nostats", "-protocol_whitelist", "file", "-threads", "1", "-filter_threads", "1", "-max_pixels", fmt.Sprint(resize.MaxPixels)}
	if !i.rotates {
		args = append(args, "-noautorotate")
	}
	command := exec.CommandContext(ctx, "/bin/sh", slices.Concat(args, []string{"-f", i.format, "-i", "/dev/fd/3"}, outputArgs)...)
	var log logTail
	command.Dir, command.ExtraFiles, command.Stdout, command.Stderr, command.WaitDelay = i.workspace, []*os.File{i.file}, stdout, &log, ffmpegTimeout
	command.Env = []string{"LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH")} // The node's environment can have credentials.
	command.SysProcAttr = newProcessAttributes()
	runtime.LockOSThread() // Linux takes the thread that starts a process for its parent, so that thread must outlive it.
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start ffmpeg: %w", err)
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, command.Process.Pid, ffmpegNiceness) // It fails if ffmpeg has exited.
	err := command.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if bytes.Contains(log, []byte("No space left on device")) || bytes.Contains(log, []byte("Disk quota exceeded")) { // ffmpeg can still exit with 0.
		return nil, xrpc.Unavailable("the node has no disk space to convert the blob %s", i.blob.CID)
	}
	exit, hasFailed := errors.AsType[*exec.ExitError](err)
	if !hasFailed {
		return log, err
	}
	const notExecutableCode, notFoundCode, interruptedCode = 126, 127, 255
	switch signal := exit.Sys().(syscall.WaitStatus).Signal(); {
	case signal == syscall.SIGKILL || signal == syscall.SIGTERM || slices.Contains([]int{notExecutableCode, notFoundCode, interruptedCode}, exit.ExitCode()):
		return nil, xrpc.Unavailable("ffmpeg did not finish the blob %s: %v", i.blob.CID, exit)
	case signal == syscall.SIGXFSZ:
		return nil, newContentError("MediaTooLarge", "the blob %s expands to more than %d bytes", i.blob.CID, maxFFmpegOutputBytes)
	case bytes.Contains(log, []byte("Cannot allocate memory")):
		return nil, newContentError("MediaTooLarge", "the blob %s needs more than %d bytes of memory", i.blob.CID, maxFFmpegMemoryBytes)
	}
	return nil, newContentError("InvalidMedia", "ffmpeg cannot convert the blob %s", i.blob.CID)
}

// extractFrame writes the first frame to the file name in the workspace, as an RGB PNG with square pixels and at most maxSide on a side.
func (i ffmpegInput) extractFrame(ctx context.Context, name string, maxSide int, aspectRatio, colorMatrix string) error {
	// Like a browser, it stretches one side to make the pixels square.
	width, height := fmt.Sprintf("iw*max(%s,1)", aspectRatio), fmt.Sprintf("ih/min(%s,1)", aspectRatio)
	factor := fmt.Sprintf("min(1,%d/max(%s,%s))", maxSide, width, height)
	filter := fmt.Sprintf("scale='max(1,round(%s*%s))':'max(1,round(%s*%s))':in_color_matrix=%s:flags=area+accurate_rnd+full_chroma_int,format=rgb24", width, factor, height, factor, colorMatrix)
	_, err := i.runFFmpeg(ctx, nil, "-map", "0:v:0", "-frames:v", "1", "-vf", filter, "-threads", "1", "-c:v", "png", "-compression_level", "1", "-f", "image2pipe", name)
	return err
}
