package web

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

const (
	// maxPartSize is the size from which a download continues in another part.
	maxPartSize = 1 << 20
	// A later part waits up to maxPartWait for a worker, and for room in the cache.
	maxPartWait, cacheRetryDelay = maxQueueTime, 50 * time.Millisecond
)

// incompleteMark ends a body whose next part has failed, in case a proxy hides the aborted connection. Strict parsers fail at its
// unclosed quote, and lenient ones at its last byte, which is invalid in UTF-8 and in Windows-1252.
const incompleteMark = `"error: this download is incomplete; repeat it` + "\x81"

// bodyPart is a response's body, or a piece of it.
type bodyPart struct {
	data []byte
	// nextLink is the URL of the next page, or "". Only that of the first part counts.
	nextLink string
	// buildNext is nil in the last part. Requests share it, and it is not charged to the cache, so it holds only a position.
	buildNext partBuilder
	// nextKey is the cache key of that part, or unsharedKey. totalSize is that of all parts, or 0 if it is unknown.
	nextKey   string
	totalSize int
}

type partBuilder func() (bodyPart, error)

// buildWhole returns the builder of a body in one part.
func buildWhole(build func() ([]byte, error)) partBuilder {
	return func() (bodyPart, error) {
		data, err := build()
		return bodyPart{data: data}, err
	}
}

// bodyWriter writes the parts of one response.
type bodyWriter struct {
	writer http.ResponseWriter
	// deadline carries over from part to part, because a write also waits for the earlier parts in the sockets' buffers.
	deadline time.Time
}

// writeData reports whether the client is still connected.
func (w *bodyWriter) writeData(data []byte) bool {
	if minDeadline := time.Now().Add(minWriteTime); w.deadline.Before(minDeadline) {
		w.deadline = minDeadline
	}
	w.deadline = w.deadline.Add(time.Duration(len(data)) * time.Second / minBytesPerSecond)
	_ = http.NewResponseController(w.writer).SetWriteDeadline(w.deadline) // It fails if writer is not a connection.
	_, err := w.writer.Write(data)
	return err == nil
}

// writeParts writes and releases body, and then each later part. It holds one at a time, and other requests take turns with it.
func (h *handler) writeParts(writer http.ResponseWriter, request *http.Request, target resource, body *cachedBody) {
	output := bodyWriter{writer: writer}
	for {
		isConnected := output.writeData(body.data)
		target.build, target.key = body.buildNext, body.nextKey
		h.selectCache(target).release(body)
		if !isConnected || target.build == nil || request.Method == http.MethodHead {
			return
		}
		var err error
		if body, err = h.buildPart(request.Context(), target); err != nil {
			// Within a Content-Length, the mark could pass for the missing bytes.
			if writer.Header().Get("Content-Length") == "" {
				output.writeData([]byte(incompleteMark))
			}
			_ = http.NewResponseController(writer).Flush() // The connection is aborted in any case.
			panic(http.ErrAbortHandler)
		}
	}
}

// buildPart returns the pinned next part of target. The cache bounds the memory of all, shared or not.
// A download that has begun waits for room in the cache, because it cannot be answered with status 503.
func (h *handler) buildPart(ctx context.Context, target resource) (body *cachedBody, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxPartWait)
	defer cancel()
	worker := h.readWorker
	if target.isRendered {
		worker = h.renderWorker
	}
	for {
		err = h.runWorker(ctx, worker, func() (err error) {
			body, err = h.acquireBody(target, true)
			return err
		})
		if !errors.Is(err, errOverloaded) || !node.WaitForDelay(ctx, cacheRetryDelay) {
			return body, err
		}
	}
}
