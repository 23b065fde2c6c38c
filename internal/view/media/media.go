// Package media serves the images and videos of records, so that readers do not fetch originals from each author's host.
// It fetches a blob once, checks it against its CID, converts it as background work, and keeps the result in a bounded
// directory. Every request first asks whether its record may still be shown. A Server is safe for concurrent use.
// See journal/decisions/media-through-the-view.md.
package media

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/media/resize"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 2 << 30

	maintenanceInterval = 10 * time.Second
	// DefaultCheckInterval is the default of Config.CheckInterval.
	DefaultCheckInterval = 30 * time.Second

	// maxPendingJobs bounds the conversions that run or wait. One host's accounts can have half of what the others leave.
	maxPendingJobs = 4096
	// maxAccountJobs leaves most of a host's share to its other accounts.
	maxAccountJobs = 512
	// conversionVersion changes with the content of converted files, so that no cache keeps those of an earlier release.
	conversionVersion = "3"
	// A blob that was refused for its content is not fetched again for refusalLifetime.
	refusalLifetime = time.Minute
	maxRefusals     = 10_000
	// cacheControl is as short as a host's, because it delays a deletion or a takedown.
	cacheControl = "public, max-age=300"
)

// Config configures a Server.
type Config struct {
	// CacheBytes bounds the directory, apart from the files in progress.
	CacheBytes int64
	// CheckInterval is how often a request for a cached file asks the blob's host whether it has taken the blob down.
	CheckInterval time.Duration
	// FFmpegPath is the program that converts videos to HLS. Without it, a playlist redirects to the original.
	FFmpegPath string
}

// Blob is a blob, and the record that is said to refer to it.
type Blob struct {
	DID        ids.DID
	RecordPath string
	CID        cid.CID
}

// AuthorizeFunc returns the URL of the blob's host if its record may be shown and refers to it. Its error is the response.
type AuthorizeFunc func(r *http.Request, blob Blob) (hostURL string, err error)

// BanFunc reports whether the view has banned the host of an account.
type BanFunc func(ctx context.Context, did ids.DID) (isBanned bool, err error)

// hostedBlob is a blob that may be shown.
type hostedBlob struct {
	Blob
	hostURL string
}

// formatName returns the name of a file in the store. Another account with the same blob has its own files.
func (b hostedBlob) formatName(variant string) string {
	owner := sha256.Sum256([]byte(b.DID))
	return fmt.Sprintf("%x-%s-%s-%s", owner[:12], b.CID, conversionVersion, variant)
}

// recipe says how some files of a blob are made.
type recipe struct {
	// variants are the names of those files, in the workspace and as the last part of their names in the store.
	variants []string
	produce  func(ctx context.Context, blob hostedBlob, workspace string) error
}

// job is a recipe in progress.
type job struct {
	done chan struct{}
	err  error // Set before done is closed.
}

// Server implements daemon.Service.
type Server struct {
	node      *daemon.Node
	config    Config
	authorize AuthorizeFunc
	isBanned  BanFunc
	files     *fileStore
	refusals  *otter.Cache[string, refusal]
	results   *prometheus.CounterVec

	pendingJobs, imageDownloads, videoDownloads *scheduler.Budget
	accountImages, accountVideos, decodedPixels *fairQueue
	ffmpegProcesses, transcodings               processPool

	// Jobs outlive the requests that start them, and end with lifetime.
	lifetime  context.Context
	stop      context.CancelFunc
	workers   sync.WaitGroup
	mutex     sync.Mutex
	jobs      map[string]*job // By the name of the first file.
	jobCounts map[ids.DID]int
}

// Open registers the routes of package mediaurl.
func Open(node *daemon.Node, config Config, authorize AuthorizeFunc, isBanned BanFunc) (*Server, error) {
	config.CheckInterval = cmp.Or(config.CheckInterval, DefaultCheckInterval)
	files, err := openFileStore(filepath.Join(node.DataDir, "media"), cmp.Or(config.CacheBytes, DefaultCacheBytes))
	if err != nil {
		return nil, fmt.Errorf("open the media cache: %w", err)
	}
	metrics := promauto.With(node.Metrics)
	s := &Server{
		node: node, config: config, authorize: authorize, isBanned: isBanned, files: files, jobs: make(map[string]*job), jobCounts: make(map[ids.DID]int),
		refusals:    otter.Must(&otter.Options[string, refusal]{MaximumSize: maxRefusals}),
		results:     metrics.NewCounterVec(prometheus.CounterOpts{Name: "media_requests_total", Help: "Permitted requests for images and videos: hit, miss or failure."}, []string{"result"}),
		pendingJobs: scheduler.NewBudget(maxPendingJobs), imageDownloads: scheduler.NewBudget(maxImageDownloads), videoDownloads: scheduler.NewBudget(maxVideoDownloads),
		accountImages:   &fairQueue{capacity: maxPendingJobs, accountCapacity: maxAccountImages},
		accountVideos:   &fairQueue{capacity: maxPendingJobs, accountCapacity: maxAccountVideos},
		decodedPixels:   &fairQueue{capacity: resize.MaxPixels, accountCapacity: resize.MaxPixels / 2},
		ffmpegProcesses: newProcessPool(maxFFmpegProcesses, ffmpegTimeout),
		transcodings:    newProcessPool(maxTranscodings, transcodingTimeout),
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "media_cache_bytes", Help: "Size of the cached images and videos."}, func() float64 { return float64(files.getUsedBytes()) })
	node.Router.HandleFunc(mediaurl.ImagePattern, s.serveImage)
	node.Router.HandleFunc(mediaurl.VideoPattern, s.serveVideo)
	return s, nil
}

// Run implements daemon.Service.
func (s *Server) Run(ctx context.Context) error {
	for {
		s.files.removeIdleFiles(time.Now().Add(-maxIdleTime))
		s.yieldDiskSpace()
		select {
		case <-s.node.AfterTick(maintenanceInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

// yieldDiskSpace shrinks the cache before the disk is full, which would stop a view's commits and every conversion.
func (s *Server) yieldDiskSpace() {
	if disk := s.node.Disk; disk != nil && s.files.freeSpace(disk.GetCacheShortfall()) {
		disk.MeasureAvailableBytes()
	}
}

// Ready implements daemon.Service.
func (s *Server) Ready() error { return nil }

// Close returns once every job has ended.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.stop()
	s.mutex.Unlock()
	s.workers.Wait()
	return nil
}

// NewNotFoundError returns the response for media that does not exist or may not be shown.
func NewNotFoundError(format string, args ...any) error {
	return xrpc.NewError(http.StatusNotFound, "NotFound", format, args...)
}

// authorizeRequest parses the parts of a URL.
func (s *Server) authorizeRequest(r *http.Request, recordPath, cidText string) (blob hostedBlob, err error) {
	var didErr, cidErr error
	blob.DID, didErr = ids.ParseDID(r.PathValue("did"))
	blob.CID, cidErr = cid.Parse(cidText)
	if err := cmp.Or(didErr, cidErr, ids.ValidatePath(recordPath)); err != nil {
		return blob, xrpc.InvalidRequest("the URL does not name a blob: %.300v", err)
	}
	blob.RecordPath = recordPath
	blob.hostURL, err = s.authorize(r, blob.Blob)
	return blob, err
}

// serveFile sends one of the files of source.
func (s *Server) serveFile(w http.ResponseWriter, r *http.Request, blob hostedBlob, source recipe, variant, contentType string) error {
	file, isHit, err := s.openFile(r.Context(), blob, source, variant)
	if err != nil {
		s.results.WithLabelValues("failure").Inc()
		return err
	}
	defer file.Close()
	if isHit {
		s.results.WithLabelValues("hit").Inc()
	} else {
		s.results.WithLabelValues("miss").Inc()
		if _, err := s.authorize(r, blob.Blob); err != nil { // The record may have been deleted during the job.
			return err
		}
	}
	header := w.Header()
	xrpc.AllowAnyOrigin(header) // A cache may give this response to a script.
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", cacheControl)
	header.Set("Etag", fmt.Sprintf(`"%s-%s-%s"`, blob.CID, conversionVersion, variant))
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	header.Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(w, r, "", time.Time{}, file)
	return nil
}

// openFile returns a file from the store, after producing it if necessary.
func (s *Server) openFile(ctx context.Context, blob hostedBlob, source recipe, variant string) (file *os.File, isHit bool, err error) {
	name := blob.formatName(variant)
	if file, err = s.openCheckedFile(blob, name); file != nil || err != nil {
		return file, true, err
	}
	started, err := s.startJob(blob, source)
	if err != nil {
		return nil, false, err
	}
	select {
	case <-started.done:
	case <-ctx.Done():
		return nil, false, xrpc.Unavailable("the request was canceled")
	case <-s.node.Stopping:
		return nil, false, errStopping
	}
	if file, err = s.openCheckedFile(blob, name); file == nil {
		return nil, false, cmp.Or(err, started.err, error(xrpc.Unavailable("the media cache has dropped the file already; --media-cache-bytes is too small")))
	}
	return file, false, nil
}

// openCheckedFile returns neither a file nor an error if the store lacks name.
func (s *Server) openCheckedFile(blob hostedBlob, name string) (*os.File, error) {
	file, needsCheck := s.files.openFile(name, s.config.CheckInterval)
	if file != nil && needsCheck {
		if err := s.checkWithHost(blob); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// ExpireChecks makes the next request for each cached file check it, as a ban requires.
func (s *Server) ExpireChecks() { s.files.expireChecks() }

var errStopping = xrpc.Unavailable("the node is stopping")

// refusal is the failure of a job that would fail again.
type refusal struct {
	err       error
	refusedAt time.Time
}

// startJob joins the job for the same files, if there is one.
func (s *Server) startJob(blob hostedBlob, source recipe) (*job, error) {
	key := blob.formatName(source.variants[0])
	if refused, isRefused := s.refusals.GetIfPresent(key); isRefused && time.Since(refused.refusedAt) < refusalLifetime {
		return nil, refused.err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.jobs[key]; running != nil {
		return running, nil
	}
	if s.jobCounts[blob.DID] >= maxAccountJobs {
		return nil, xrpc.Unavailable("too many images and videos of this account wait for their conversion")
	}
	started := &job{done: make(chan struct{})}
	err := s.startWorker(blob, func() {
		defer close(started.done)
		if started.err = s.runJob(blob, source); isContentError(started.err) {
			s.refusals.Set(key, refusal{started.err, time.Now()})
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.jobs, key)
		if s.jobCounts[blob.DID]--; s.jobCounts[blob.DID] == 0 {
			delete(s.jobCounts, blob.DID)
		}
	})
	if err != nil {
		return nil, err
	}
	s.jobs[key] = started
	s.jobCounts[blob.DID]++
	return started, nil
}

// startWorker requires the mutex. Close waits for work, which counts toward the pending jobs of the blob's host.
func (s *Server) startWorker(blob hostedBlob, work func()) error {
	if s.lifetime.Err() != nil {
		return errStopping
	}
	if !s.pendingJobs.TryAcquire(blob.hostURL, 1) {
		return xrpc.Unavailable("too many images and videos of this account's host wait for their conversion")
	}
	s.workers.Go(func() {
		defer s.pendingJobs.Release(blob.hostURL, 1)
		work()
	})
	return nil
}

// newContentError returns the response for a blob that cannot be converted, or that is not the one that its CID names.
func newContentError(name, format string, args ...any) error {
	return xrpc.NewError(http.StatusUnprocessableEntity, name, format, args...)
}

func isContentError(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && response.Status == http.StatusUnprocessableEntity
}

func (s *Server) runJob(blob hostedBlob, source recipe) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // The decoders read what anyone can publish.
			s.node.Logger.Error("converting a blob panicked", "did", blob.DID, "cid", blob.CID, "error", cause)
			err = newContentError("InvalidMedia", "the blob %s cannot be converted", blob.CID)
		}
	}()
	s.yieldDiskSpace()
	if err := s.node.Disk.CheckGrowth(); err != nil {
		return err
	}
	workspace, err := s.files.createWorkspace()
	if err != nil {
		return err
	}
	defer os.RemoveAll(workspace)
	// A file that is made of the cached original has not been checked more recently than that, and a job can wait for minutes.
	checkedAt := time.Now()
	if originalTime, isStored := s.files.getCheckTime(blob.formatName(mediaurl.OriginalFile)); isStored {
		checkedAt = originalTime
	}
	err = source.produce(s.lifetime, blob, workspace)
	for _, variant := range source.variants {
		if err == nil {
			err = s.files.addFile(blob.formatName(variant), filepath.Join(workspace, variant), checkedAt)
		}
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return xrpc.Unavailable("the node had no capacity to convert the blob %s in time", blob.CID)
	}
	return err
}
