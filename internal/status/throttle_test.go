package status

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollingClientsCauseFewReportsAndAllGetAnswers(t *testing.T) {
	const clientCount, seconds = 400, 4
	synctest.Test(t, func(t *testing.T) {
		var buildCount, responseCount atomic.Int64
		mux := http.NewServeMux()
		end := time.Now().Add(seconds * time.Second)
		RegisterHandlers(mux, func() *Report { return &Report{CorruptLogCount: buildCount.Add(1)} })
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for startTime := time.Now(); startTime.Before(end); startTime = time.Now() {
					response := httptest.NewRecorder()
					mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
					if responseCount.Add(1); !strings.Contains(response.Body.String(), "kalcount_corrupt_logs") || time.Since(startTime) > time.Second {
						t.Errorf("status %d after %s", response.Code, time.Since(startTime))
					}
				}
			})
		}
		clients.Wait()
		if count, limit := responseCount.Load(), int64(responseBurst+responseRate*(seconds+1)); count > limit {
			t.Errorf("%d responses, expected at most %d", count, limit)
		}
		if count := buildCount.Load(); count < buildRate*seconds || count > buildBurst+buildRate*(seconds+1) {
			t.Errorf("%d reports were built in %d s, expected %d per second", count, seconds, buildRate)
		}
	})
}
