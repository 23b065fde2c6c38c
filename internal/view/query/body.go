package query

import (
	"bytes"
	"sync"
)

// A read holds a response buffer only while it assembles and sends, so a few buffers serve all reads
// and stay in the processor's cache. A response counts toward the budget with its whole buffer,
// so the buffers that large responses have grown are kept apart, for other large ones.
const (
	initialBodyBytes  = 96 << 10
	maxSmallBodyBytes = 256 << 10
	// maxPooledBodyBytes is the size of the largest buffer that is reused.
	maxPooledBodyBytes = 4 << 20
)

var smallBodyPool, largeBodyPool sync.Pool // Of *[]byte.

// acquireBody replaces the exchange's buffer with an empty one.
func (x *exchange) acquireBody() {
	x.releaseBody()
	if x.pooledBody, _ = smallBodyPool.Get().(*[]byte); x.pooledBody == nil {
		x.pooledBody = new(make([]byte, 0, initialBodyBytes))
	}
	x.call.Body = (*x.pooledBody)[:0]
}

// EnlargeBody implements endpoint.BodyOwner.
func (x *exchange) EnlargeBody() {
	if cap(x.call.Body) > maxSmallBodyBytes {
		return
	}
	if large, isPooled := largeBodyPool.Get().(*[]byte); isPooled {
		body := append((*large)[:0], x.call.Body...)
		x.releaseBody()
		x.pooledBody, x.call.Body = large, body
	}
}

// shrinkBody moves a response that fills less than half of a reusable buffer to one of its own size.
func (x *exchange) shrinkBody() {
	if body := x.call.Body; len(body) < cap(body)/2 && cap(body) <= maxPooledBodyBytes {
		body = bytes.Clone(body)
		x.releaseBody()
		x.call.Body = body
	}
}

// releaseBody discards the response. It does nothing if the exchange has no buffer.
func (x *exchange) releaseBody() {
	pooled, body := x.pooledBody, x.call.Body
	x.pooledBody, x.call.Body = nil, nil
	if pooled == nil || cap(body) < initialBodyBytes || cap(body) > maxPooledBodyBytes {
		return
	}
	if *pooled = body; cap(body) > maxSmallBodyBytes {
		largeBodyPool.Put(pooled)
	} else {
		smallBodyPool.Put(pooled)
	}
}
