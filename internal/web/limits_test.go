package web

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// uniformLedger has a result of the same size for every round. A read takes readDuration.
type uniformLedger struct {
	Ledger
	resultSize   int
	readDuration time.Duration
	readCount    atomic.Int64
}

func (l *uniformLedger) ReadResult(protocol.RoundID) ([]byte, error) {
	time.Sleep(l.readDuration)
	l.readCount.Add(1)
	return make([]byte, l.resultSize), nil
}

func (l *uniformLedger) ReadResultPart(_ protocol.RoundID, offset, maxSize int) ([]byte, int, error) {
	time.Sleep(l.readDuration)
	l.readCount.Add(1)
	return make([]byte, min(maxSize, l.resultSize-offset)), l.resultSize, nil
}

// stalledClient reads nothing of a successful response until resume is closed.
type stalledClient struct {
	*httptest.ResponseRecorder
	resume chan struct{}
}

func (c stalledClient) Write(data []byte) (int, error) {
	if c.Code == http.StatusOK {
		<-c.resume
	}
	return len(data), nil
}

func requestResult(handler http.Handler, id int, resume chan struct{}) int {
	client := stalledClient{httptest.NewRecorder(), resume}
	handler.ServeHTTP(client, httptest.NewRequest(http.MethodGet, "/v1/rounds/"+protocol.RoundID(id).String()+"/result", nil))
	return client.Code
}

func TestStalledClientsHoldBoundedMemory(t *testing.T) {
	const resultSize, clientCount = 1 << 20, 2 * maxRequestCount
	for name, test := range map[string]struct{ roundCount, expectedReadCount, expectedServedCount int }{
		"different rounds": {clientCount, maxCacheSize / resultSize, maxCacheSize / resultSize},
		"one round":        {1, 1, maxRequestCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := &uniformLedger{resultSize: resultSize}
				handler := NewHandler(Source{Ledger: source})
				resume := make(chan struct{})
				var refusedCount atomic.Int64
				for index := range clientCount {
					go func() {
						if requestResult(handler, index%test.roundCount, resume) == http.StatusServiceUnavailable {
							refusedCount.Add(1)
						}
					}()
				}
				synctest.Wait()
				if readCount, servedCount := int(source.readCount.Load()), clientCount-int(refusedCount.Load()); readCount != test.expectedReadCount || servedCount != test.expectedServedCount {
					t.Errorf("%d results are in memory for %d clients, expected %d for %d", readCount, servedCount, test.expectedReadCount, test.expectedServedCount)
				}
				close(resume)
				synctest.Wait()
				if status := requestResult(handler, clientCount, resume); status != http.StatusOK {
					t.Errorf("status is %d after the clients have left", status)
				}
			})
		})
	}
}

func TestStalledDownloadOfALargeResultHoldsOnePart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHandler(Source{Ledger: &uniformLedger{resultSize: 3 * maxCacheSize}}).(*handler)
		resume, open := make(chan struct{}), make(chan struct{})
		close(open)
		go requestResult(h, 0, resume)
		synctest.Wait()
		size := h.downloadCache.size
		if status := requestResult(h, 1, open); size > 2*maxPartSize || status != http.StatusOK {
			t.Errorf("the download holds %d bytes, and another gets the status %d, expected one part and 200", size, status)
		}
		close(resume)
	})
}

func newHandlerWithCPUClock(source Ledger, readCPUTime func() time.Duration) http.Handler {
	h := NewHandler(Source{Ledger: source}).(*handler)
	h.budget.readCPUTime = readCPUTime
	return h
}

func TestPauseWithinARequestDelaysNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &uniformLedger{resultSize: 1 << 10, readDuration: time.Hour}
		handler := newHandlerWithCPUClock(source, func() time.Duration { return 0 })
		resume := make(chan struct{})
		close(resume)
		requestResult(handler, 1, resume)
		source.readDuration = 0
		start := time.Now()
		if status := requestResult(handler, 2, resume); status != http.StatusOK || time.Since(start) > 0 {
			t.Errorf("status is %d after %s, expected 200 at once", status, time.Since(start))
		}
	})
}

func TestProcessCPUTimeAdvancesWithWork(t *testing.T) {
	// The loop ends only if the clock advances.
	for start := readProcessCPUTime(); readProcessCPUTime() < start+time.Millisecond; {
		if current := readProcessCPUTime(); current < start || current <= 0 {
			t.Fatalf("the CPU time is %s after %s, expected a positive value that does not decrease", current, start)
		}
	}
}

func TestSustainedLoadGetsItsShareOfOneCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadDuration = 10 * time.Minute
		source := &uniformLedger{resultSize: 1 << 10, readDuration: 100 * time.Millisecond}
		start := time.Now()
		handler := newHandlerWithCPUClock(source, func() time.Duration { return time.Since(start) })
		resume := make(chan struct{})
		end := time.Now().Add(loadDuration)
		close(resume)
		var group sync.WaitGroup
		var nextID atomic.Int64
		for range 100 {
			group.Go(func() {
				for time.Now().Before(end) {
					requestResult(handler, int(nextID.Add(1)), resume)
				}
			})
		}
		time.Sleep(loadDuration)
		work := time.Duration(source.readCount.Load()) * source.readDuration
		expected := loadDuration/cpuDivisor + cpuBurst
		if (work - expected).Abs() > time.Second {
			t.Errorf("handler worked for %s of %s, expected %s", work, loadDuration, expected)
		}
		group.Wait()
	})
}

func TestCacheEvictsLeastRecentlyUsed(t *testing.T) {
	cache := newBodyCache(2 * (1 + 100 + entryOverhead))
	for _, key := range []string{"a", "b"} {
		cache.release(cache.insert(key, bodyPart{data: make([]byte, 100)}))
	}
	cache.release(cache.acquire("a"))
	cache.release(cache.insert("c", bodyPart{data: make([]byte, 100)}))
	if cache.acquire("b") != nil || cache.acquire("a") == nil || cache.acquire("c") == nil {
		t.Errorf("cache holds %v, expected a and c", cache.bodies)
	}
}

func TestStalledDownloadsLockOutNoPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(Source{Ledger: &uniformLedger{resultSize: 1 << 20}, GetGenerations: func() network.Generations { return network.Generations{{}} }})
		resume := make(chan struct{})
		defer close(resume)
		for index := range 20 {
			go requestResult(handler, index, resume)
		}
		synctest.Wait()
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/style.css", nil)); response.Code != http.StatusOK {
			t.Errorf("status is %d, expected 200", response.Code)
		}
	})
}
