package nodehost

import (
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/vector"
)

// limitedMasker bounds the concurrent workers of a process. All relays start one when the enroll window opens, and
// the threads of 6,500 workers exceed the 32,768 process IDs of a default Linux kernel.
type limitedMasker struct {
	node.Masker
	slots chan struct{}
}

func (m *limitedMasker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	m.slots <- struct{}{}
	defer func() { <-m.slots }()
	return m.Masker.CreateLayer(request, output)
}
