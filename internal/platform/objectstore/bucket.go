package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	"golang.org/x/sync/errgroup"
)

const (
	// basePartBytes is the size of the parts of an upload, unless its expected size needs more than expectedPartCount of them.
	basePartBytes     = 8 << 20
	expectedPartCount = 2500
	// Some stores require equal parts, and all allow 10,000. So only an upload that exceeds maxEqualParts has larger ones:
	// they double after every partsPerSize, so that the last thousand hold over 1 TB.
	maxEqualParts = 9000
	partsPerSize  = 100
	// partBufferCount bounds the parts of one upload that are being read or sent.
	partBufferCount = 2
	// smallObjectBytes is what an upload reads before it allocates a whole part.
	smallObjectBytes = 2 << 20
	// maxRetryDelay keeps the client's own three attempts short. Callers retry for longer.
	maxRetryDelay = 100 * time.Millisecond
	// rateLimitDelay follows status 429, since a store may allow only one write of a key per second.
	rateLimitDelay  = time.Second
	abortTimeout    = 5 * time.Second
	idleConnections = 64
)

// Bucket is a Store under a prefix of an S3 bucket.
type Bucket struct {
	client *s3.Client
	name   *string
	prefix string // Empty, or ends with '/'.
	// etagForm is how the server expects the ETag in If-Match, once such a write has succeeded.
	etagForm atomic.Int32
}

const (
	etagFormUnknown = iota
	etagFormQuoted
	etagFormUnquoted
)

// OpenBucket takes the endpoint, region and credentials from the standard AWS_* variables and files. It never asks an
// instance metadata service.
func OpenBucket(ctx context.Context, name, prefix string) (*Bucket, error) {
	if strings.HasSuffix(name, "--x-s3") {
		return nil, fmt.Errorf("%s is a directory bucket, which does not list objects in order; use a general purpose bucket", name)
	}
	httpClient := awshttp.NewBuildableClient().WithReadTimeout(0). // That timeout ignores the bytes of a request.
									WithTransportOptions(func(transport *http.Transport) { transport.MaxIdleConnsPerHost = idleConnections })
	settings, err := config.LoadDefaultConfig(ctx,
		config.WithEC2IMDSClientEnableState(imds.ClientDisabled), config.WithHTTPClient(httpClient), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, fmt.Errorf("loading the AWS_* settings: %w", err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Region = cmp.Or(options.Region, "us-east-1")
		options.UsePathStyle = options.BaseEndpoint != nil // Other servers rarely have a DNS name for each bucket.
		// Not every server accepts these checksums, and package archive authenticates the content.
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		options.HTTPClient = timedClient{options.HTTPClient}
		options.Retryer = retry.NewStandard(func(retries *retry.StandardOptions) {
			retries.Backoff, retries.RateLimiter = retry.BackoffDelayerFunc(computeRetryDelay), ratelimit.None
			retries.Retryables = append(retries.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}})
		})
	})
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &Bucket{client: client, name: &name, prefix: prefix}, nil
}

// GetIdentity implements the function of that name.
func (b *Bucket) GetIdentity() string {
	return fmt.Sprintf("%s s3://%s/%s", aws.ToString(b.client.Options().BaseEndpoint), *b.name, b.prefix)
}

func computeRetryDelay(_ int, err error) (time.Duration, error) {
	if getStatusCode(err) == http.StatusTooManyRequests {
		return rateLimitDelay + rand.N(maxRetryDelay), nil
	}
	return maxRetryDelay, nil
}

// computeMD5 returns the checksum that a bucket with Object Lock requires, and that every server accepts.
func computeMD5(data []byte) *string {
	sum := md5.Sum(data)
	return aws.String(base64.StdEncoding.EncodeToString(sum[:]))
}

func (b *Bucket) getKey(key string) *string { return aws.String(b.prefix + key) }

func getErrorCode(err error) string {
	if apiErr, ok := errors.AsType[smithy.APIError](err); ok {
		return apiErr.ErrorCode()
	}
	return ""
}

// Read implements Store.
func (b *Bucket) Read(ctx context.Context, key string) ([]byte, Version, error) {
	body := &download{ctx: ctx, bucket: b, key: key, maxAttempts: 2} // Its callers need a quick result.
	if err := body.openBody(); err != nil {
		return nil, Absent, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, Version(body.etag), err
}

// Open implements Store.
func (b *Bucket) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	body := &download{ctx: ctx, bucket: b, key: key, offset: offset, maxAttempts: maxStepAttempts}
	if err := body.openBody(); err != nil {
		return nil, 0, err
	}
	return body, body.size, nil
}

// Swap implements Store.
func (b *Bucket) Swap(ctx context.Context, key string, expected Version, data []byte) error {
	if expected == Absent {
		return b.putConditionally(ctx, key, data, &s3.PutObjectInput{IfNoneMatch: aws.String("*")})
	}
	// Some servers match an ETag only without its quotes. Both forms name the same version, so trying each is safe.
	err, known := ErrConditionFailed, b.etagForm.Load()
	for form := int32(etagFormQuoted); form <= etagFormUnquoted && errors.Is(err, ErrConditionFailed); form++ {
		etag := string(expected)
		if form == etagFormUnquoted {
			etag = strings.Trim(etag, `"`)
		}
		if known != etagFormUnknown && known != form {
			continue
		}
		if err = b.putConditionally(ctx, key, data, &s3.PutObjectInput{IfMatch: &etag}); err == nil {
			b.etagForm.Store(form)
		}
	}
	return err
}

func (b *Bucket) putConditionally(ctx context.Context, key string, data []byte, condition *s3.PutObjectInput) error {
	err := b.putObject(ctx, key, data, condition)
	switch getErrorCode(err) {
	case "PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey":
		return ErrConditionFailed
	}
	if getStatusCode(err) == http.StatusNotImplemented || getErrorCode(err) == "NotImplemented" {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return err
}

func (b *Bucket) putObject(ctx context.Context, key string, data []byte, input *s3.PutObjectInput) error {
	input.Bucket, input.Key, input.Body, input.ContentMD5 = b.name, b.getKey(key), bytes.NewReader(data), computeMD5(data)
	_, err := b.client.PutObject(ctx, input)
	return err
}

// Upload implements Store.
func (b *Bucket) Upload(ctx context.Context, key string, body io.Reader) error {
	partBytes := basePartBytes
	if sized, isSized := body.(SizedReader); isSized {
		partBytes = max(partBytes, int(sized.ExpectedBytes/expectedPartCount))
	}
	var part bytes.Buffer
	_, err := part.ReadFrom(io.LimitReader(body, smallObjectBytes))
	if err == nil && part.Len() == smallObjectBytes {
		err = fillPart(&part, body, partBytes)
	}
	if err != nil {
		return err
	}
	if part.Len() < partBytes {
		return b.putObject(ctx, key, part.Bytes(), new(s3.PutObjectInput))
	}
	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: b.getKey(key)})
	if err != nil {
		return err
	}
	if err = b.uploadParts(ctx, key, upload.UploadId, &part, body); err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		// Parts that remain after a failure belong to no object.
		_, _ = b.client.AbortMultipartUpload(abortCtx, &s3.AbortMultipartUploadInput{Bucket: b.name, Key: b.getKey(key), UploadId: upload.UploadId})
	}
	return err
}

// computePartBytes returns the size of the part with a number, which starts at 1.
func computePartBytes(firstPartBytes int, number int32) int {
	const maxPartBytes = 5 << 30
	return min(firstPartBytes<<max((number-maxEqualParts+partsPerSize-1)/partsPerSize, 0), maxPartBytes)
}

// fillPart reads until part has partBytes or body ends. A buffer that grew by itself would take twice that.
func fillPart(part *bytes.Buffer, body io.Reader, partBytes int) error {
	part.Grow(partBytes - part.Len() + bytes.MinRead)
	_, err := part.ReadFrom(io.LimitReader(body, int64(partBytes-part.Len())))
	return err
}

// uploadParts sends part and then the rest of body, and completes the upload. It reads a part while others are sent.
func (b *Bucket) uploadParts(ctx context.Context, key string, uploadID *string, part *bytes.Buffer, body io.Reader) error {
	freeParts := make(chan *bytes.Buffer, partBufferCount)
	for range partBufferCount - 1 {
		freeParts <- new(bytes.Buffer)
	}
	var mutex sync.Mutex
	var completed types.CompletedMultipartUpload
	requests, requestCtx := errgroup.WithContext(ctx)
	firstPartBytes := part.Len()
	for number := int32(1); part.Len() > 0; number++ {
		sent := part
		requests.Go(func() error {
			var output *s3.UploadPartOutput
			err := repeatStep(requestCtx, maxStepAttempts, func() (err error) {
				output, err = b.client.UploadPart(requestCtx, &s3.UploadPartInput{
					Bucket: b.name, Key: b.getKey(key), UploadId: uploadID, PartNumber: aws.Int32(number),
					Body: bytes.NewReader(sent.Bytes()), ContentMD5: computeMD5(sent.Bytes()),
				})
				return err
			})
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			completed.Parts = append(completed.Parts, types.CompletedPart{ETag: output.ETag, PartNumber: aws.Int32(number)})
			freeParts <- sent
			return nil
		})
		select {
		case part = <-freeParts:
		case <-requestCtx.Done():
			return cmp.Or(requests.Wait(), context.Cause(ctx))
		}
		part.Reset()
		if err := fillPart(part, body, computePartBytes(firstPartBytes, number+1)); err != nil {
			_ = requests.Wait() // The failure of body is the cause.
			return err
		}
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	slices.SortFunc(completed.Parts, func(a, b types.CompletedPart) int { return cmp.Compare(*a.PartNumber, *b.PartNumber) })
	return repeatStep(ctx, maxStepAttempts, func() error {
		_, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: b.name, Key: b.getKey(key), UploadId: uploadID, MultipartUpload: &completed,
		})
		return err
	})
}

// List implements Store.
func (b *Bucket) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		input := &s3.ListObjectsV2Input{Bucket: b.name, Prefix: b.getKey(prefix)}
		if startAfter != "" {
			input.StartAfter = b.getKey(startAfter)
		}
		for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if err != nil {
				yield(Info{}, err)
				return
			}
			for _, object := range page.Contents {
				key := strings.TrimPrefix(aws.ToString(object.Key), b.prefix)
				isDirectoryMarker := key == "" || strings.HasSuffix(key, "/") // Some stores, consoles and copy tools create those.
				if !isDirectoryMarker && !yield(Info{Key: key, Size: aws.ToInt64(object.Size), ModifiedAt: aws.ToTime(object.LastModified)}, nil) {
					return
				}
			}
		}
	}
}

// Delete implements Store.
func (b *Bucket) Delete(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: b.getKey(key)})
	return err
}
