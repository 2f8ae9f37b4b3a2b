package worker

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/vector"
)

const layerTimeout = time.Minute

// layerEnvironment avoids threads and collections that a process of a few milliseconds cannot use.
var layerEnvironment = []string{"GOMAXPROCS=1", "GOGC=off"}

// layerResponse is followed on the pipe by the bytes of the vector, unless Error is set.
type layerResponse struct {
	_              struct{} `cbor:",toarray"`
	Error          string
	Encapsulations []byte
}

// NewMasker returns the confined masker where this process can overwrite its heap, and else one that uses children.
// See journal/layer-erasure.md.
func NewMasker(noiseSeed func(*mask.LayerRequest) [32]byte) node.Masker {
	if confine.CanEraseHeap() {
		return confinedMasker{noiseSeed}
	}
	return newChildMasker()
}

// confinedMasker creates each layer in this process, and then overwrites all memory that was involved.
type confinedMasker struct {
	noiseSeed func(*mask.LayerRequest) [32]byte
}

// CreateLayer implements node.Masker. After an error, output is zero.
func (m confinedMasker) CreateLayer(request *mask.LayerRequest, output vector.Vector) (encapsulations []byte, err error) {
	erasureErr := confine.RunWithHeap(func() { encapsulations, err = mask.CreateLayer(request, m.noiseSeed(request), output) })
	if err = errors.Join(err, erasureErr); err != nil {
		output.Clear()
		return nil, fmt.Errorf("create mask layer: %w", err)
	}
	return encapsulations, nil
}

// childMasker creates each layer in a new child process. The executable must call RunAndExitIfRequested.
type childMasker struct {
	timeout time.Duration
}

func newChildMasker() *childMasker { return &childMasker{layerTimeout} }

// CreateLayer implements node.Masker. The child has been reaped when it returns. After an error, output is zero.
func (m *childMasker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	if len(output.Bytes()) != request.Shape.GetByteCount() {
		return nil, fmt.Errorf("output has %d bytes, expected %d", len(output.Bytes()), request.Shape.GetByteCount())
	}
	encapsulations, err := m.runChild(request, output)
	if errors.Is(err, ErrFailed) {
		// A service manager signals all processes of a service at once, just when the relay needs a layer for
		// its shutdown checkpoint.
		encapsulations, err = m.runChild(request, output)
	}
	if err != nil {
		output.Clear()
		return nil, fmt.Errorf("create mask layer: %w", err)
	}
	return encapsulations, nil
}

func (m *childMasker) runChild(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	child, err := StartChild(layerArgument, layerEnvironment)
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(m.timeout, child.Kill)
	defer timer.Stop()
	var response layerResponse
	err = WriteMessage(child.Input, request)
	if err == nil {
		err = ReadMessage(child.Output, &response)
	}
	if err == nil && response.Error == "" {
		// The kernel copies from the pipe into output, so this process holds no other copy.
		_, err = io.ReadFull(child.Output, output.Bytes())
	}
	if state := child.Reap(); err != nil {
		return nil, fmt.Errorf("%w (%s, timeout %s): %w", ErrFailed, state, m.timeout, err)
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	return response.Encapsulations, nil
}

// serveLayer is the child's side of runChild.
func serveLayer(noiseSeed func(*mask.LayerRequest) [32]byte) error {
	var request mask.LayerRequest
	if err := ReadMessage(os.Stdin, &request); err != nil {
		return err
	}
	output := vector.New(request.Shape)
	encapsulations, err := mask.CreateLayer(&request, noiseSeed(&request), output)
	if err != nil {
		return WriteMessage(os.Stdout, layerResponse{Error: err.Error()})
	}
	if err := WriteMessage(os.Stdout, layerResponse{Encapsulations: encapsulations}); err != nil {
		return err
	}
	_, err = os.Stdout.Write(output.Bytes())
	return err
}
