package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

const socketBufferSize = 6 << 20

// slowSocket drains at bytesPerSecond. As in Linux, a write to its full buffer resumes only once a third is free.
type slowSocket struct {
	*httptest.ResponseRecorder
	bytesPerSecond int
	bufferedBytes  int
	deadline       time.Time
}

func (s *slowSocket) SetWriteDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *slowSocket) Write(data []byte) (int, error) {
	for s.bufferedBytes += len(data); s.bufferedBytes > socketBufferSize; s.bufferedBytes -= socketBufferSize / 3 {
		time.Sleep(socketBufferSize / 3 * time.Second / time.Duration(s.bytesPerSecond))
	}
	if time.Now().After(s.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return s.ResponseRecorder.Write(data)
}

func TestDownloadInPartsNeedsOnlyTheMinimumRate(t *testing.T) {
	const resultSize = 24 << 20
	for bytesPerSecond, isCompleteExpected := range map[int]bool{33 << 10: true, 16 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			collector := webtest.NewCollector(2, 10)
			id := webtest.GetToday() - webtest.Day
			collector.Store(id, make([]byte, resultSize), nil)
			socket := &slowSocket{ResponseRecorder: httptest.NewRecorder(), bytesPerSecond: bytesPerSecond}
			request := httptest.NewRequest(http.MethodGet, fmt.Sprint("/v1/rounds/", id, "/result"), nil)
			web.NewHandler(collector.GetSource()).ServeHTTP(socket, request)
			if socket.Code != http.StatusOK || (socket.Body.Len() == resultSize) != isCompleteExpected {
				t.Errorf("at %d bytes per second, status %d came with %d of %d bytes; expected a complete body: %t",
					bytesPerSecond, socket.Code, socket.Body.Len(), resultSize, isCompleteExpected)
			}
		})
	}
}
