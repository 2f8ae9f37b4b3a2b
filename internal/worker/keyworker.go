package worker

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	keyWorkerStartTimeout = 30 * time.Second
	keyWorkerCallTimeout  = 2 * time.Minute
	keyFileDescriptor     = 3
)

// keyWorkerEnvironment makes collections rarer: the live heap is small, and each decapsulation leaves garbage.
// More threads than eight mostly wait for each other.
var keyWorkerEnvironment = []string{"GOGC=400", "GOMAXPROCS=" + strconv.Itoa(min(runtime.NumCPU(), 8))}

// startRequest is the first message to a key worker.
type startRequest struct {
	Times    protocol.Times
	Generate bool
}

// startResponse is the answer to startRequest, sent once the key is durable.
type startResponse struct {
	Error  string
	IsLost bool
}

// keyRequest is a call of mask.Accumulator.Sum or PrepareSum if its flag is set, and otherwise of Add.
type keyRequest struct {
	ID           uint64
	IsSum        bool
	IsPrepareSum bool
	Scope        mask.Scope
	Parts        []mask.Part
	TopUp        *mask.TopUp
	// enrollments crosses the pipe as JoinedEnrollments, unless it equals that of the previous Sum or PrepareSum.
	enrollments        []codec.Digest
	JoinedEnrollments  []byte
	RepeatsEnrollments bool
}

// keyResponse answers the keyRequest with the same ID. Responses may be out of order.
type keyResponse struct {
	ID   uint64
	Tags []mask.Tag
	Sum  mask.Sum
}

// keyWorker is the parent's handle of the process that holds one round key.
type keyWorker struct {
	child *child
	// reaped is closed once the process has been reaped. exitState is set before.
	reaped    chan struct{}
	exitState string

	// writeMutex also guards lastEnrollments, which the worker holds too.
	writeMutex      sync.Mutex
	lastEnrollments []codec.Digest

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]chan *keyResponse
}

// startKeyWorker returns once a new process has loaded the key in file, after generating it if requested.
func startKeyWorker(file *os.File, request startRequest) (*keyWorker, error) {
	child, err := startChild(roundKeyArgument, keyWorkerEnvironment, file)
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(keyWorkerStartTimeout, child.kill)
	defer timer.Stop()
	var response startResponse
	err = writeMessage(child.input, request)
	if err == nil {
		err = readMessage(child.output, &response)
	}
	if err == nil && response.Error == "" {
		worker := &keyWorker{child: child, reaped: make(chan struct{}), pending: map[uint64]chan *keyResponse{}}
		go worker.readResponses()
		return worker, nil
	}
	switch state := child.reap(); {
	case err != nil:
		return nil, fmt.Errorf("%w (%s): %w", errWorkerFailed, state, err)
	case response.IsLost:
		return nil, fmt.Errorf("%w: %s is corrupt", node.ErrRoundKeyLost, file.Name())
	default:
		return nil, fmt.Errorf("load %s: %s", file.Name(), response.Error)
	}
}

func (w *keyWorker) readResponses() {
	for {
		response := new(keyResponse)
		if readMessage(w.child.output, response) != nil {
			w.exitState = w.child.reap()
			close(w.reaped)
			return
		}
		w.mutex.Lock()
		if receiver := w.pending[response.ID]; receiver != nil {
			delete(w.pending, response.ID)
			receiver <- response
		}
		w.mutex.Unlock()
	}
}

// call sends request and waits for the response. After an error the process has been reaped.
func (w *keyWorker) call(request keyRequest) (*keyResponse, error) {
	timer := time.AfterFunc(keyWorkerCallTimeout, w.child.kill)
	defer timer.Stop()
	receiver := make(chan *keyResponse, 1)
	w.mutex.Lock()
	w.lastID++
	request.ID = w.lastID
	w.pending[request.ID] = receiver
	w.mutex.Unlock()

	w.writeMutex.Lock()
	if request.IsSum || request.IsPrepareSum {
		request.RepeatsEnrollments = slices.Equal(request.enrollments, w.lastEnrollments)
		if !request.RepeatsEnrollments {
			request.JoinedEnrollments, w.lastEnrollments = codec.JoinDigests(request.enrollments), slices.Clone(request.enrollments)
		}
	}
	if writeMessage(w.child.input, &request) != nil {
		w.child.kill()
	}
	w.writeMutex.Unlock()
	select {
	case response := <-receiver:
		return response, nil
	case <-w.reaped:
		return nil, fmt.Errorf("%w (%s)", errWorkerFailed, w.exitState)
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

// serveRoundKey is the child's side of keyWorker. It returns when the parent's end of the pipe closes.
func serveRoundKey() error {
	// A terminal or service manager signals the whole process group. The parent decides when this process ends.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	var start startRequest
	if err := readMessage(os.Stdin, &start); err != nil {
		return err
	}
	key, err := openKey(os.NewFile(keyFileDescriptor, "round key"), start)
	if err != nil {
		return writeMessage(os.Stdout, startResponse{Error: err.Error(), IsLost: errors.Is(err, node.ErrRoundKeyLost)})
	}
	if err := writeMessage(os.Stdout, startResponse{}); err != nil {
		return err
	}
	accumulator := mask.NewAccumulator(key)
	var writeMutex sync.Mutex
	var lastEnrollments []codec.Digest
	for {
		var request keyRequest
		if err := readMessage(os.Stdin, &request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if (request.IsSum || request.IsPrepareSum) && !request.RepeatsEnrollments {
			lastEnrollments = codec.SplitDigests(request.JoinedEnrollments)
		}
		request.enrollments, request.JoinedEnrollments = lastEnrollments, nil
		go func() {
			response := keyResponse{ID: request.ID}
			switch {
			case request.IsSum:
				response.Sum = accumulator.Sum(request.Scope, request.enrollments, request.TopUp)
			case request.IsPrepareSum:
				accumulator.PrepareSum(request.Scope, request.enrollments)
				// The vote waits until the kernel has freed every page of this process.
				debug.FreeOSMemory()
			default:
				response.Tags = accumulator.Add(request.Scope, request.Parts)
			}
			writeMutex.Lock()
			defer writeMutex.Unlock()
			_ = writeMessage(os.Stdout, &response) // If the parent has exited, the read loop ends the process.
		}()
	}
}

// openKey also syncs a key that it did not generate, since its creator may have crashed before syncing.
func openKey(file *os.File, start startRequest) (mask.RoundKey, error) {
	defer file.Close()
	if start.Generate {
		if err := generateKey(file, start.Times); err != nil {
			return mask.RoundKey{}, err
		}
	}
	if err := file.Sync(); err != nil {
		return mask.RoundKey{}, err
	}
	return loadKey(file, start.Times)
}
