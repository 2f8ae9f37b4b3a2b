package results

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// A download of any size goes on for as long as it receives minProgressBytes in every progressTimeout.
const (
	progressTimeout  = 30 * time.Second
	minProgressBytes = 32 << 10
)

var errStalled = fmt.Errorf("the server sent less than %d bytes in %s", minProgressBytes, progressTimeout)

// NewHTTPClient returns a client whose requests time out only when they stall. It follows no redirect, so that a server
// cannot direct requests at another host.
func NewHTTPClient() *http.Client {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: fetchConcurrency, IdleConnTimeout: 10 * time.Second}
	return &http.Client{
		Transport:     progressTransport{transport},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// progressTransport cancels a request that stalls.
type progressTransport struct{ *http.Transport }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	body := &progressBody{cancel: cancel, timer: time.AfterFunc(progressTimeout, func() { cancel(errStalled) })}
	response, err := t.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		body.endRequest()
		return nil, err
	}
	body.ReadCloser = response.Body
	response.Body = body
	return response, nil
}

// progressBody restarts timer after every minProgressBytes.
type progressBody struct {
	io.ReadCloser
	cancel    context.CancelCauseFunc
	timer     *time.Timer
	byteCount int
}

func (b *progressBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount += count
	if b.byteCount >= minProgressBytes {
		b.byteCount = 0
		b.timer.Reset(progressTimeout)
	}
	return count, err
}

func (b *progressBody) Close() error {
	defer b.endRequest()
	return b.ReadCloser.Close()
}

func (b *progressBody) endRequest() {
	b.timer.Stop()
	b.cancel(nil)
}

// parseRetryDelay returns how long to wait before repeating a request, or 0 if the response's status is final.
func parseRetryDelay(response *http.Response) time.Duration {
	if response.StatusCode != http.StatusServiceUnavailable && response.StatusCode != http.StatusTooManyRequests {
		return 0
	}
	text := response.Header.Get("Retry-After")
	if date, err := http.ParseTime(text); err == nil {
		return max(time.Until(date), time.Second)
	}
	seconds, _ := strconv.ParseUint(text, 10, 16) // It gives 0 for other text, and saturates.
	return time.Duration(max(seconds, 1)) * time.Second
}
