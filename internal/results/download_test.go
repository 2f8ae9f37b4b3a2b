package results

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stalledTransport counts requests, and fails each once resume is closed.
type stalledTransport struct {
	requestCount atomic.Int64
	resume       chan struct{}
}

func (s *stalledTransport) RoundTrip(*http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	<-s.resume
	return nil, http.ErrServerClosed
}

func TestResultsAreDownloadedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := NewClient("http://collector.invalid", nil)
		assert.RequireNoError(t, err)
		transport := &stalledTransport{resume: make(chan struct{})}
		client.httpClient.Transport = transport
		var group sync.WaitGroup
		for id := range protocol.RoundID(fetchConcurrency) {
			group.Go(func() { _, _ = client.FetchResultBytes(t.Context(), id) })
		}
		synctest.Wait()
		if count := transport.requestCount.Load(); count != 1 {
			t.Errorf("%d downloads run at once, expected 1", count)
		}
		close(transport.resume)
		group.Wait()
	})
}
