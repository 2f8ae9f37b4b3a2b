package worker

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/internal/worker/workertest"
)

func TestLayerIsMasksPlusNoise(t *testing.T) {
	request, keys := createFullRequest(t, 3)
	output := vector.New(request.Shape)
	encapsulations, err := newChildMasker().CreateLayer(request, output)
	assert.RequireNoError(t, err)
	workertest.ExpectNoChildren(t)
	share := vector.New(request.Shape)
	for index, key := range keys {
		seed, err := key.Decapsulate(encapsulations[index*mask.EncapsulationSize:][:mask.EncapsulationSize], request.Context, index)
		assert.RequireNoError(t, err)
		seed.Expand(share)
		output.Subtract(share)
	}
	expected := vector.New(request.Shape)
	_, err = mask.CreateLayer(&mask.LayerRequest{Context: request.Context, Shape: request.Shape, Slice: request.Slice}, testNoiseSeed, expected)
	assert.RequireNoError(t, err)
	if !bytes.Equal(output.Bytes(), expected.Bytes()) || bytes.Equal(expected.Bytes(), vector.New(request.Shape).Bytes()) {
		t.Error("the layer without its masks is not the noise of the seed")
	}
}

func TestInvalidLayerRequestsFail(t *testing.T) {
	request := &mask.LayerRequest{RoundKeys: [][]byte{{1, 2, 3}}, Shape: vector.Shape{CounterCount: 5, SketchWordCount: 3}}
	output := vector.New(request.Shape)
	output.GetCounters()[0] = 1
	if _, err := newChildMasker().CreateLayer(request, output); err == nil || !strings.Contains(err.Error(), "keeper 0") || output.GetCounters()[0] != 0 {
		t.Errorf("invalid round key: error %v, first counter %d", err, output.GetCounters()[0])
	}
	if _, err := newChildMasker().CreateLayer(&mask.LayerRequest{}, output); err == nil {
		t.Error("an output of another shape was accepted")
	}
	workertest.ExpectNoChildren(t)
}

func TestHangingChildIsKilled(t *testing.T) {
	t.Setenv(faultVariable, "hang")
	_, err := (&childMasker{timeout: 50 * time.Millisecond}).CreateLayer(&mask.LayerRequest{}, vector.New(vector.Shape{}))
	if !errors.Is(err, ErrFailed) {
		t.Errorf("error is %v, expected ErrFailed", err)
	}
	workertest.ExpectNoChildren(t)
}

func TestTerminatedChildIsReplaced(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "terminated")
	t.Setenv(faultVariable, "terminate-once")
	t.Setenv(markerVariable, marker)
	_, err := newChildMasker().CreateLayer(&mask.LayerRequest{}, vector.New(vector.Shape{}))
	assert.RequireNoError(t, err)
	_, err = os.Stat(marker)
	assert.RequireNoError(t, err)
}

func TestNoiseSeedsDiffer(t *testing.T) {
	if first, second := DrawNoiseSeed(nil), DrawNoiseSeed(nil); first == second {
		t.Error("two noise seeds are equal")
	}
}
