package relay_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// retainingMasker keeps the vectors of its layers, as a view of the relay's memory.
type retainingMasker struct {
	node.Masker
	vectors []vector.Vector
}

func (m *retainingMasker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	m.vectors = append(m.vectors, output)
	return m.Masker.CreateLayer(request, output)
}

func TestTwoImagesOfARelaysMemory(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	masker := &retainingMasker{Masker: f.options.Masker}
	f.options.Masker = masker
	f.startRelay()
	f.startDaemon()
	f.advanceTo(5)
	first := masker.vectors[0].GetCounters()[0]
	f.advanceTo(25)
	var violation error
	if difference := masker.vectors[0].GetCounters()[0] - first; difference == 20 {
		violation = fmt.Errorf("two images differ by %d, the exact count between them", difference)
	}
	knownissue.ExpectFailure(t, "memory-images-reveal-counts", violation, "two images differ by 20,")
}

func TestFirstEnrollmentOfABatchRelay(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(20)
	earlierCount := len(f.tally.enrollments)
	f.sendBatch(1)
	var violation error
	if earlierCount == 0 && len(f.tally.enrollments) > 0 {
		violation = errors.New("the relay enrolled at second 20, when its first batch came")
	}
	knownissue.ExpectFailure(t, "batch-enrollment-shows-activity", violation, "when its first batch came")
}
