package links

import (
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// uploadKey identifies a report, the enrollment of its seal, or an enrollment for the next round, however often it is sent.
type uploadKey struct {
	relayIndex int
	isReport   bool
	// isSeal is set together with isReport.
	isSeal bool
}

// upload has the size of the encoded enrollment or of the report's vector, and the address of the latest request.
type upload struct {
	size    int
	address string
}

// trafficRecord collects what the relays have sent, and when the tally has confirmed it.
type trafficRecord struct {
	round  protocol.RoundID
	logger *slog.Logger
	// The relays below slowRelayCount are left out of the confirmations.
	slowRelayCount int
	// burstStarted is closed at burstStart, the time of the first request with the enrollment of a seal.
	burstStarted chan struct{}

	mutex          sync.Mutex
	uploads        map[uploadKey]upload
	reportAttempts int
	burstStart     time.Time
	// enrolledAt is indexed by relay. confirmations is in ascending order.
	enrolledAt map[int]time.Time
	// isEnrolledNext holds the relays with a confirmed enrollment for the next round.
	isEnrolledNext map[int]bool
	confirmations  []time.Time
}

func (r *trafficRecord) recordRequest(relayIndex int, address string, request protocol.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch request := request.(type) {
	case *protocol.EnrollRequest:
		isSeal := request.Enrollment.Header.IsSeal
		if isSeal == (request.Round == r.round) {
			r.uploads[uploadKey{relayIndex, isSeal, isSeal}] = upload{len(protocol.EncodeMessage(request)), address}
		}
		if isSeal && request.Round == r.round && r.burstStart.IsZero() {
			r.burstStart = time.Now()
			close(r.burstStarted)
		}
	case *protocol.Report:
		if request.Round != r.round {
			return
		}
		r.uploads[uploadKey{relayIndex, true, false}] = upload{len(request.Vector), address}
		r.reportAttempts++
	}
}

// traceCall logs a call that has ended, if the run's files are kept.
func (r *trafficRecord) traceCall(relayIndex int, address string, sentAt time.Time, request, response protocol.Message) {
	if *outputDirectory == "" {
		return
	}
	kind := reflect.TypeOf(request).Elem().Name()
	if status, isStatus := request.(*protocol.StatusRequest); isStatus && status.Token == 0 {
		kind = "Probe"
	}
	if upload, isUpload := response.(*protocol.UploadResponse); isUpload && upload.IsGranted {
		kind = "Grant"
	}
	r.logger.Info("call", "relay", relayIndex, "address", address, "kind", kind, "sent_ms", sentAt.UnixMilli(), "duration_ms", time.Since(sentAt).Milliseconds())
}

func (r *trafficRecord) recordOutcome(relayIndex int, request, response protocol.Message, err error) {
	if refusal, isRefusal := response.(*protocol.Refusal); isRefusal {
		err = refusal
	}
	if err != nil {
		r.logger.Warn("request failed", "relay", relayIndex, "request", fmt.Sprintf("%T", request), "error", err)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	enrollment, isEnrollment := request.(*protocol.EnrollRequest)
	switch {
	case !isEnrollment || relayIndex < r.slowRelayCount:
	case enrollment.Round != r.round:
		r.isEnrolledNext[relayIndex] = true
	case r.enrolledAt[relayIndex].IsZero():
		r.enrolledAt[relayIndex] = time.Now()
	}
}

func (r *trafficRecord) countNextEnrollments() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.isEnrolledNext)
}

func (r *trafficRecord) recordConfirmation(relayIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if relayIndex >= r.slowRelayCount {
		r.confirmations = append(r.confirmations, time.Now())
	}
}

func (r *trafficRecord) countConfirmations() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.confirmations)
}

// sumUploads returns the size of the enrollments and of the reports, with their seals, that were last sent to address.
func (r *trafficRecord) sumUploads(address string) (enrollmentSize, reportSize int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, sent := range r.uploads {
		switch {
		case sent.address != address:
		case key.isReport:
			reportSize += sent.size
		default:
			enrollmentSize += sent.size
		}
	}
	return enrollmentSize, reportSize
}
