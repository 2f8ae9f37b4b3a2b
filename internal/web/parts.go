package web

import (
	"context"
	"fmt"
	"net/http"
)

// incompleteMark ends a body whose next part has failed. Its unclosed quote makes a parser fail, in case a proxy hides
// the aborted connection.
const incompleteMark = `"error: this download is incomplete; repeat it`

// serveParts writes a resource that has hasNextPart. It holds one part at a time, and other requests take turns with it.
func (h *handler) serveParts(writer http.ResponseWriter, request *http.Request, target resource) error {
	for partIndex := 0; ; partIndex++ {
		body, err := h.buildPart(request.Context(), target)
		if err != nil && partIndex == 0 {
			return err
		} else if err != nil {
			writeData(writer, []byte(incompleteMark))
			_ = http.NewResponseController(writer).Flush() // The connection is aborted in any case.
			panic(http.ErrAbortHandler)
		}
		setHeaders(writer, target)
		isConnected := writeData(writer, body.data)
		h.selectCache(target).release(body)
		if !isConnected || !target.hasNextPart() || request.Method == http.MethodHead {
			return nil
		}
	}
}

// buildPart returns the pinned next part of target. No other request shares it, but the cache bounds the memory of all.
func (h *handler) buildPart(ctx context.Context, target resource) (body *cachedBody, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	target.key = fmt.Sprint("part ", h.partCount.Add(1))
	err = h.runWorker(ctx, h.renderWorker, func() (err error) {
		body, err = h.acquireBody(target, true)
		return err
	})
	return body, err
}
