package blobs

import (
	"compress/gzip"
	"io"
	"net/http"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// decodeUpload undoes the Content-Encoding of an upload, which is not part of the blob.
func decodeUpload(body io.Reader, encoding string, maxBytes int64) (io.Reader, error) {
	switch strings.ToLower(encoding) {
	case "", "identity":
		return body, nil
	case "gzip":
		decoded, err := gzip.NewReader(body)
		return http.MaxBytesReader(nil, gzipReader{decoded}, maxBytes), convertDecodingError(err)
	}
	return nil, xrpc.NewError(http.StatusUnsupportedMediaType, "InvalidRequest", "Content-Encoding is %.40q, expected gzip or none", encoding)
}

type gzipReader struct{ *gzip.Reader }

func (r gzipReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != io.EOF {
		err = convertDecodingError(err)
	}
	return count, err
}

// convertDecodingError keeps the errors of the body itself.
func convertDecodingError(err error) error {
	if err == nil || xrpc.ToError(err).Status != http.StatusInternalServerError {
		return err
	}
	return xrpc.InvalidRequest("the request body is not valid gzip data: %v", err)
}
