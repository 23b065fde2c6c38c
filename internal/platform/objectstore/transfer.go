package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// minBytesPerSecond gives the time for which a request's body can be in the buffers of sockets and proxies, where
	// its progress is invisible.
	minBytesPerSecond = 128 << 10
	// completionTimeout is how long a server may assemble the parts of an object.
	completionTimeout = 10 * time.Minute

	// A step of a transfer that has begun is repeated for about 25 s, since its failure wastes the earlier steps.
	maxStepAttempts     = 9
	firstStepRetryDelay = 100 * time.Millisecond
)

// timedClient ends each request after silenceTimeout without a byte in either direction.
type timedClient struct{ s3.HTTPClient }

func (c timedClient) Do(request *http.Request) (*http.Response, error) {
	ctx, timer := WithStallTimer(request.Context(), silenceTimeout)
	request = request.WithContext(ctx)
	if request.ContentLength > 0 {
		body := &sentBody{ReadCloser: request.Body, timer: timer, remainingBytes: request.ContentLength}
		if body.grace = time.Duration(request.ContentLength/minBytesPerSecond) * time.Second; request.Method == http.MethodPost {
			body.grace = completionTimeout // No other POST has a body.
		}
		request.Body = body
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		timer.Close()
		return nil, err
	}
	timer.Pause()
	response.Body = receivedBody{response.Body, timer}
	return response, nil
}

type sentBody struct {
	io.ReadCloser
	timer          *StallTimer
	remainingBytes int64
	grace          time.Duration // After the last byte.
}

func (b *sentBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.remainingBytes -= int64(byteCount); b.remainingBytes == 0 {
		b.timer.noteProgress(b.grace)
	} else {
		b.timer.noteProgress(0)
	}
	return byteCount, err
}

// receivedBody runs its timer only during reads, so that a slow consumer is no stall.
type receivedBody struct {
	io.ReadCloser
	timer *StallTimer
}

func (b receivedBody) Read(buffer []byte) (int, error) {
	b.timer.Restart()
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.timer.Pause(); byteCount > 0 {
		b.timer.noteProgress(0)
	}
	return byteCount, err
}

func (b receivedBody) Close() error {
	defer b.timer.Close()
	return b.ReadCloser.Close()
}

// getStatusCode returns 0 if err has no response.
func getStatusCode(err error) int {
	if responseErr, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && responseErr.Response != nil && responseErr.Response.Response != nil {
		return responseErr.HTTPStatusCode()
	}
	return 0
}

// isTransient reports whether the same request may succeed later.
func isTransient(err error) bool {
	switch status := getStatusCode(err); {
	case errors.Is(err, ErrNotFound), errors.Is(err, errReplaced), status == http.StatusNotImplemented:
		return false
	case status >= http.StatusBadRequest && status < http.StatusInternalServerError:
		return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || getErrorCode(err) == "RequestTimeout"
	}
	return true
}

// repeatStep calls step up to maxAttempts times, with exponential backoff, until it succeeds or fails permanently.
func repeatStep(ctx context.Context, maxAttempts int, step func() error) error {
	for attempt, delay := 1, firstStepRetryDelay; ; attempt, delay = attempt+1, 2*delay {
		err := step()
		if err == nil || attempt >= maxAttempts || !isTransient(err) {
			return err
		}
		if getStallTimer(ctx).noteProgress(delay); syncutil.Sleep(ctx, delay, nil) != nil {
			return err
		}
	}
}

var errReplaced = errors.New("the object was replaced during its download")

// download is the body of an object. After an interrupted response, it requests the remaining range.
type download struct {
	ctx    context.Context
	bucket *Bucket
	key    string
	// maxAttempts bounds the consecutive requests that yield no byte.
	maxAttempts int

	offset, size int64
	etag         string
	body         io.ReadCloser // Nil after an interruption.
}

func (d *download) openBody() error {
	input := &s3.GetObjectInput{Bucket: d.bucket.name, Key: d.bucket.getKey(d.key)}
	if d.offset > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-", d.offset))
	}
	output, err := d.bucket.client.GetObject(d.ctx, input)
	switch {
	case getErrorCode(err) == "NoSuchKey": // A missing bucket, or a proxy's 404, says nothing about the object.
		return ErrNotFound
	case getErrorCode(err) == "AccessDenied":
		return fmt.Errorf("%w (that is also the response for an absent object if the credentials lack s3:ListBucket)", err)
	case err != nil:
		return err
	}
	etag, size := aws.ToString(output.ETag), aws.ToInt64(output.ContentLength)
	if output.ContentRange != nil {
		size += d.offset
	} else { // The server has ignored any Range.
		_, err = io.CopyN(io.Discard, output.Body, d.offset)
	}
	if d.size > 0 && size != d.size || d.etag != "" && etag != "" && etag != d.etag {
		err = errReplaced
	}
	if err != nil {
		_ = output.Body.Close() // It was only read.
		return err
	}
	if d.body, d.size = output.Body, size; etag != "" {
		d.etag = etag
	}
	return nil
}

func (d *download) Read(buffer []byte) (byteCount int, err error) {
	isEnd := false
	err = repeatStep(d.ctx, d.maxAttempts, func() (err error) {
		if d.body == nil {
			if err := d.openBody(); err != nil {
				return err
			}
		}
		byteCount, err = d.body.Read(buffer)
		d.offset += int64(byteCount)
		if isEnd = err == io.EOF || err != nil && d.offset == d.size && d.size > 0; err == nil || isEnd {
			return nil
		}
		if _ = d.Close(); byteCount > 0 { // The next call continues.
			return nil
		}
		return err
	})
	if isEnd {
		return byteCount, io.EOF
	}
	return byteCount, err
}

func (d *download) Close() error {
	body := d.body
	if d.body = nil; body == nil {
		return nil
	}
	return body.Close()
}
