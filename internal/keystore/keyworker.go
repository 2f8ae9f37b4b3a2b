package keystore

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/worker"
)

const (
	keyWorkerStartTimeout = 30 * time.Second
	keyWorkerCallTimeout  = 2 * time.Minute
	// A worker that has a request is pinged once per pingInterval, and killed after initialMissedPingLimit intervals
	// without any response. Intervals are counted, not timed, so that a pause of the whole machine kills no worker.
	pingInterval           = 100 * time.Millisecond
	initialMissedPingLimit = 20
)

// keyWorkerEnvironment makes collections rarer: the live heap is small, and each decapsulation leaves garbage.
// More threads than eight mostly wait for each other.
var keyWorkerEnvironment = []string{"GOGC=400", "GOMAXPROCS=" + strconv.Itoa(min(runtime.NumCPU(), 8))}

// startRequest is the first message to a key worker. The answer is a keyResponse, sent once the key is durable.
type startRequest struct {
	ID node.KeyID
	// Path need not be UTF-8, which a CBOR text string requires.
	Path []byte
	// AllowsEmpty starts a worker without a key if the file does not exist.
	AllowsEmpty bool
	// LeaseDuration is the latest argument of RoundKeys.RenewLeases, or zero.
	LeaseDuration time.Duration
}

// keyOperation names a method of node.RoundKeys.
type keyOperation int

const (
	operationAdd keyOperation = iota
	operationSum
	operationPrepareSum
	operationCreate
	operationGetRecipient
	operationSeal
	operationCombine
	operationDeriveSumKey
	operationDeriveSuccessorPieces
	operationRefresh
	operationPing
	operationCreateEscrowKey
	operationAdvanceEscrowKey
	operationSealEscrow
	operationOpenEscrow
	operationDeriveAuditPadKey
)

// keyRequest holds the arguments of a keyOperation.
type keyRequest struct {
	ID        uint64
	Operation keyOperation
	// LeaseDuration, if not zero, replaces the worker's.
	LeaseDuration time.Duration
	// PublicKey is the recipient of an operation that seals, and the round key of one that stores a share.
	PublicKey []byte
	// EscrowKey is the first round of an escrow key, and NewEscrowKey that to which it advances.
	EscrowKey, NewEscrowKey protocol.RoundID
	Placement               *protocol.Placement
	Grants                  protocol.Grants `cbor:",omitzero"`
	Epoch                   keyshare.Epoch
	Sealed                  [][]byte
	Scope                   mask.Scope
	Parts                   []mask.Part
	Proposal                codec.Digest
	TopUp                   *mask.TopUp
	// enrollments crosses the pipe as JoinedEnrollments, unless it equals that of the previous Sum or PrepareSum.
	enrollments        []codec.Digest
	JoinedEnrollments  []byte
	RepeatsEnrollments bool
}

func (r *keyRequest) hasEnrollments() bool {
	return r.Operation == operationSum || r.Operation == operationPrepareSum
}

// keyResponse answers the keyRequest with the same ID. Responses may be out of order.
type keyResponse struct {
	ID          uint64
	Failure     *failure
	Bytes       []byte
	Tags        []mask.Tag
	AuditShares [][]byte
	Sum         mask.Sum
	SumKey      *keyshare.SumKey
	Successors  *keyshare.SuccessorPieces
}

// failure is an error on the pipe.
type failure struct {
	// Text may contain a path.
	Text                                   []byte
	IsLost, IsIncomplete, IsStorageFailure bool
}

func newFailure(err error) *failure {
	if err == nil {
		return nil
	}
	return &failure{[]byte(err.Error()), errors.Is(err, node.ErrRoundKeyLost), errors.Is(err, node.ErrRoundKeyIncomplete), errors.Is(err, node.ErrRoundKeyStorage)}
}

func (f *failure) Error() string { return string(f.Text) }

// Is implements the interface of errors.Is.
func (f *failure) Is(target error) bool {
	return f.IsLost && target == node.ErrRoundKeyLost || f.IsIncomplete && target == node.ErrRoundKeyIncomplete ||
		f.IsStorageFailure && target == node.ErrRoundKeyStorage
}

// keyWorker is the parent's handle of the process that holds one round key.
type keyWorker struct {
	child *worker.Child
	// reaped is closed once the process has been reaped. exitState is set before.
	reaped    chan struct{}
	exitState string

	// writeMutex also guards lastEnrollments, which the worker holds too.
	writeMutex      sync.Mutex
	lastEnrollments []codec.Digest

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]chan *keyResponse

	// responseCount includes the responses to pings. isUnresponsive is set once the worker is killed for missing them.
	responseCount   atomic.Uint64
	isUnresponsive  atomic.Bool
	missedPingLimit int
}

// startKeyWorker returns once a new process has loaded the key file.
func startKeyWorker(request startRequest, missedPingLimit int) (*keyWorker, error) {
	child, err := worker.StartChild(worker.RoundKeyArgument, keyWorkerEnvironment)
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(keyWorkerStartTimeout, child.Kill)
	defer timer.Stop()
	var response keyResponse
	err = worker.WriteMessage(child.Input, request)
	if err == nil {
		err = worker.ReadMessage(child.Output, &response)
	}
	if err == nil && response.Failure == nil {
		w := &keyWorker{child: child, reaped: make(chan struct{}), pending: map[uint64]chan *keyResponse{}, missedPingLimit: missedPingLimit}
		go w.readResponses()
		return w, nil
	}
	if state := child.Reap(); err != nil {
		return nil, fmt.Errorf("%w (%s): %w", worker.ErrFailed, state, err)
	}
	return nil, fmt.Errorf("load %s: %w", request.Path, response.Failure)
}

func (w *keyWorker) readResponses() {
	for {
		response := new(keyResponse)
		if worker.ReadMessage(w.child.Output, response) != nil {
			w.exitState = w.child.Reap()
			close(w.reaped)
			return
		}
		w.responseCount.Add(1)
		w.mutex.Lock()
		if receiver := w.pending[response.ID]; receiver != nil {
			delete(w.pending, response.ID)
			receiver <- response
		}
		w.mutex.Unlock()
	}
}

// call sends request and waits for the response. After worker.ErrFailed the process has been reaped.
func (w *keyWorker) call(request keyRequest) (keyResponse, error) {
	timer := time.AfterFunc(keyWorkerCallTimeout, w.child.Kill)
	defer timer.Stop()
	receiver := make(chan *keyResponse, 1)
	w.mutex.Lock()
	w.lastID++
	request.ID = w.lastID
	w.pending[request.ID] = receiver
	w.mutex.Unlock()

	// The write blocks once the pipe of a stopped worker is full.
	go w.sendRequest(request)
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for responseCount, missedCount := w.responseCount.Load(), 0; ; {
		select {
		case response := <-receiver:
			if response.Failure != nil {
				return keyResponse{}, response.Failure
			}
			return *response, nil
		case <-w.reaped:
			return keyResponse{}, fmt.Errorf("%w (%s)", worker.ErrFailed, w.exitState)
		case <-ticker.C:
		}
		if count := w.responseCount.Load(); count != responseCount {
			responseCount = count
			missedCount = 0
		}
		switch missedCount++; missedCount {
		case 1:
			go w.sendRequest(keyRequest{Operation: operationPing})
		case w.missedPingLimit:
			w.isUnresponsive.Store(true)
			w.child.Kill()
		}
	}
}

func (w *keyWorker) sendRequest(request keyRequest) {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	if request.hasEnrollments() {
		request.RepeatsEnrollments = slices.Equal(request.enrollments, w.lastEnrollments)
		if !request.RepeatsEnrollments {
			request.JoinedEnrollments = codec.JoinDigests(request.enrollments)
			w.lastEnrollments = slices.Clone(request.enrollments)
		}
	}
	if worker.WriteMessage(w.child.Input, &request) != nil {
		w.child.Kill()
	}
}

func (w *keyWorker) isRunning() bool {
	select {
	case <-w.reaped:
		return false
	default:
		return true
	}
}
