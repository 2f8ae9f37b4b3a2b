package status

import (
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Rates are per second, for all clients of one listener together. See journal/admission.md.
const (
	responseRate, responseBurst = 500, 100
	buildRate, buildBurst       = 10, 50
)

// batchInterval makes waiting requests wake together. Waking an idle process costs several times as much as a response.
const batchInterval = 25 * time.Millisecond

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
	return func(response http.ResponseWriter, _ *http.Request) {
		if now := time.Now(); !t.responses.AllowN(now, 1) {
			time.Sleep(time.Until(now.Add(t.responses.ReserveN(now, 1).DelayFrom(now)).Truncate(batchInterval).Add(batchInterval)))
		}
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
