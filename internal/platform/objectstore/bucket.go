package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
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
	// basePartBytes is the size of the first parts of an upload. It grows by that much after every partsPerSize parts,
	// so that S3's 10,000 parts hold 4 TB.
	basePartBytes = 8 << 20
	partsPerSize  = 100
	// partBufferCount bounds the parts of one upload that are being read or sent.
	partBufferCount = 2
	// smallObjectBytes is what an upload reads before it allocates a whole part.
	smallObjectBytes = 2 << 20
	// silenceTimeout ends a request during which the server sends nothing.
	silenceTimeout = 30 * time.Second
	// maxRetryDelay keeps the client's own three attempts short. Callers retry for longer.
	maxRetryDelay   = 100 * time.Millisecond
	abortTimeout    = 5 * time.Second
	idleConnections = 64
)

// Bucket is a Store under a prefix of an S3 bucket.
type Bucket struct {
	client *s3.Client
	name   *string
	prefix string // Empty, or ends with '/'.
}

// OpenBucket takes the endpoint, region and credentials from the standard AWS_* variables and files. It never asks an
// instance metadata service.
func OpenBucket(ctx context.Context, name, prefix string) (*Bucket, error) {
	httpClient := awshttp.NewBuildableClient().WithReadTimeout(silenceTimeout).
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
		options.Retryer = retry.NewStandard(func(retries *retry.StandardOptions) {
			retries.MaxBackoff, retries.RateLimiter = maxRetryDelay, ratelimit.None
		})
	})
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &Bucket{client: client, name: &name, prefix: prefix}, nil
}

func (b *Bucket) getKey(key string) *string { return aws.String(b.prefix + key) }

func getErrorCode(err error) string {
	if apiErr, ok := errors.AsType[smithy.APIError](err); ok {
		return apiErr.ErrorCode()
	}
	return ""
}

func (b *Bucket) getObject(ctx context.Context, key string, byteRange *string) (*s3.GetObjectOutput, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.name, Key: b.getKey(key), Range: byteRange})
	if getErrorCode(err) == "NoSuchKey" { // A missing bucket, or a proxy's 404, says nothing about the object.
		return nil, ErrNotFound
	}
	return output, err
}

// Read implements Store.
func (b *Bucket) Read(ctx context.Context, key string) ([]byte, Version, error) {
	output, err := b.getObject(ctx, key, nil)
	if err != nil {
		return nil, Absent, err
	}
	defer output.Body.Close()
	data, err := io.ReadAll(output.Body)
	return data, Version(aws.ToString(output.ETag)), err
}

// Open implements Store.
func (b *Bucket) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	var byteRange *string
	if offset > 0 {
		byteRange = aws.String(fmt.Sprintf("bytes=%d-", offset))
	}
	output, err := b.getObject(ctx, key, byteRange)
	if err != nil {
		return nil, 0, err
	}
	return output.Body, offset + aws.ToInt64(output.ContentLength), nil
}

// Swap implements Store.
func (b *Bucket) Swap(ctx context.Context, key string, expected Version, data []byte) error {
	input := &s3.PutObjectInput{Bucket: b.name, Key: b.getKey(key), Body: bytes.NewReader(data)}
	if expected == Absent {
		input.IfNoneMatch = aws.String("*")
	} else {
		input.IfMatch = aws.String(string(expected))
	}
	_, err := b.client.PutObject(ctx, input)
	switch getErrorCode(err) {
	case "PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey":
		return ErrConditionFailed
	}
	return err
}

// Upload implements Store.
func (b *Bucket) Upload(ctx context.Context, key string, body io.Reader) error {
	var part bytes.Buffer
	_, err := part.ReadFrom(io.LimitReader(body, smallObjectBytes))
	if err == nil && part.Len() == smallObjectBytes {
		err = fillPart(&part, body, basePartBytes)
	}
	if err != nil {
		return err
	}
	if part.Len() < basePartBytes {
		_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: b.name, Key: b.getKey(key), Body: bytes.NewReader(part.Bytes())})
		return err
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
	for number := int32(1); part.Len() > 0; number++ {
		sent := part
		requests.Go(func() error {
			output, err := b.client.UploadPart(requestCtx, &s3.UploadPartInput{
				Bucket: b.name, Key: b.getKey(key), UploadId: uploadID, PartNumber: aws.Int32(number), Body: bytes.NewReader(sent.Bytes()),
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
		if err := fillPart(part, body, basePartBytes*int(1+number/partsPerSize)); err != nil {
			_ = requests.Wait() // The failure of body is the cause.
			return err
		}
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	slices.SortFunc(completed.Parts, func(a, b types.CompletedPart) int { return cmp.Compare(*a.PartNumber, *b.PartNumber) })
	_, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: b.getKey(key), UploadId: uploadID, MultipartUpload: &completed,
	})
	return err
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
				if !yield(Info{Key: key, Size: aws.ToInt64(object.Size), ModifiedAt: aws.ToTime(object.LastModified)}, nil) {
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
