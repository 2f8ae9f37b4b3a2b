package status

import (
	"net/http"
	"sync"

	"golang.org/x/time/rate"
)

// Rates are per second, for all clients of one listener together. See journal/admission.md.
const (
	responseRate, responseBurst = 500, 100
	buildRate, buildBurst       = 10, 50
)

// throttle bounds the processor time of public status requests. Requests above responseRate wait in order of arrival,
// and those above buildRate get the latest report, which is then at most 1/buildRate seconds old.
type throttle struct {
	getReport         func() *Report
	responses, builds *rate.Limiter

	mutex  sync.Mutex
	report *Report
}

func newThrottle(getReport func() *Report) *throttle {
	return &throttle{getReport: getReport, responses: rate.NewLimiter(responseRate, responseBurst), builds: rate.NewLimiter(buildRate, buildBurst)}
}

// createHandler returns a handler that passes a report to write, which must not modify it.
func (t *throttle) createHandler(contentType string, write func(http.ResponseWriter, *Report)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		// This fails once the client has closed at least its sending side. It may still read the response.
		_ = t.responses.Wait(request.Context())
		response.Header().Set("Content-Type", contentType)
		response.Header().Set("Cache-Control", "no-store")
		write(response, t.getRecentReport())
	}
}

func (t *throttle) getRecentReport() *Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.builds.Allow() {
		t.report = t.getReport()
	}
	return t.report
}
